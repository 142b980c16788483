#pragma once

// The changes that the commands and the API both make. They differ only in how they reach a server,
// and in who signs.

#include "app/console/latency_check.h"
#include "app/console/rights_edits.h"

namespace lockstep {

/// Each throws std::runtime_error, which says how to write it.
Duration length_of(const std::string& text);
ControlRecord latency_record(const std::string& text);

DeskRequest request_to_move_end(const std::string& match, std::optional<Duration> more,
                                std::optional<UtcTime> until, bool is_forced = false);

/// The control is in the log, but a feed does not obey it.
struct Disobeyed : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class OrderChannel {
 public:
  using Drafter = std::function<Change(const LogClient&, const std::string& author)>;
  struct Advised {
    DeskAnswer answer;
    /// Whole lines for the operator.
    std::string advice;
  };

  virtual ~OrderChannel() = default;

  /// Only a node on this machine is asked. Without one, the answer is empty.
  virtual std::string ask_beside(Verb verb, const DeskRequest& request) = 0;
  /// Why a latency that was ordered is not seen to hold, or nothing. Throws std::runtime_error if
  /// nobody answers.
  virtual std::string check_latency(const DeskRequest& order) = 0;
  /// `request` asks a source to sign the change that `draft` would make.
  virtual DeskAnswer decide(const DeskRequest& request, const Drafter& draft) = 0;

  /// May throw Disobeyed.
  Advised give_control(const DeskRequest& request);
  /// With neither `more` nor `until`, the match ends now.
  DeskAnswer move_end(const std::string& match, std::optional<Duration> more,
                      std::optional<UtcTime> until, bool is_forced = false);
  /// `ours` is any key of the set.
  DeskAnswer undo(const Credentials& ours, const std::string& author, std::uint64_t since);

 protected:
  /// For how long a feed has to take a latency.
  Duration wait_for_effect_ = 10s;

 private:
  /// Returns why a feed does not take it, or nothing.
  std::string await_latency(const DeskRequest& order);
};

/// Leaves the new table in `rights`. It starts from the first of `planned` if the log has none.
Change change_of_rights(const LogClient& client, const std::string& author, RightsEditor editor,
                        const RightsOrder& order, std::span<const FiledTable> planned,
                        Rights& rights);

}  // namespace lockstep
