#pragma once

// A command's side of the log. It fetches the log from one server and checks it, so it need not
// trust that server. It signs each change for one place, and so never overwrites what it has not
// seen.

#include "app/console/caller_line.h"
#include "app/console/server_desk.h"
#include "core/control/rules.h"

namespace lockstep {

inline constexpr const char* kWhereHelp =
    "A running node's file, or with --key a server's HOST:PORT";
inline constexpr const char* kKeyHelp = "The admitting key or an operator's";

[[nodiscard]] bool is_node_file(const std::string& where);
/// By its file or by its address, and so not a rights file.
[[nodiscard]] bool names_a_node(const std::string& where);
/// An edge holds no log, so its file stands for the servers that it joins.
std::unique_ptr<ServerDesk> desk_at(const std::string& where, const Signer& signer);
/// `key_file` may be empty, for a node on this machine.
std::unique_ptr<ServerDesk> desk_at(const std::string& where, const std::string& key_file);

std::string name_of(const Signer& signer);
/// An entry's summary. The remark may be empty.
inline std::string with_remark(const std::string& summary, const std::string& remark) {
  return remark.empty() ? summary : summary + " (" + remark + ")";
}

class LogClient {
 public:
  /// `ours` is any key of the set.
  LogClient(ServerDesk& desk, const Credentials& ours)
      : desk_(desk), ours_(ours), log_(ours, rules_of_decisions()) {}

  /// Brings log() up to the server's. Throws std::runtime_error if that fails.
  DeskAnswer read(DeskRequest::Kind how);
  /// Calls `draft` on the newest head, and again whenever another change comes first, but only for
  /// as long as the change `is_awaited`. It is done only once the entry is back with its votes.
  DeskAnswer decide(const Signer& signer, const std::function<Change()>& draft,
                    const std::function<bool()>& is_awaited = is_this_command_awaited);

  /// Begins a new generation with what the server has in force and with that change, and with the
  /// keepers that it suggests. It takes its turn like any change. If the old keepers cannot vote it
  /// does without them, and then loses what only other servers have. It is refused unless each of
  /// those is revoked, or named in `lost`.
  DeskAnswer renew(const Authority& key, const std::function<Change()>& draft,
                   std::span<const std::string> lost = {});

  [[nodiscard]] const DecisionLog& log() const { return log_; }
  /// The set's, at the end of the last read(). While a change is drafted, it is that change's.
  [[nodiscard]] UtcTime date() const { return date_; }
  /// What the sources had told that server then.
  [[nodiscard]] const LeastLatencies& least_latencies() const { return least_latencies_; }

 private:
  DeskAnswer read_page(DeskRequest::Kind how);
  [[nodiscard]] UtcTime present_date() const { return told_date_ + (desk_.now() - told_at_); }
  /// Drafts `change` and returns its entry, which is dated for the moment at which it is ready.
  SignedEntry sign_in_time(Change& change, const std::function<Change()>& draft,
                           const Signer& signer);
  DeskAnswer propose(const DeskRequest& request, std::string summary);
  DeskAnswer try_to_renew(const Authority& key, const std::function<Change()>& draft,
                          std::span<const std::string> lost);

  ServerDesk& desk_;
  Credentials ours_;
  DecisionLog log_;
  UtcTime date_{};
  /// What the server last said, and when that came.
  UtcTime told_date_{};
  LocalTime told_at_{};
  LeastLatencies least_latencies_;
  /// A read has begun the log, and no answer has said so yet.
  bool has_begun_log_ = false;
  /// The keepers could not vote when they were last asked.
  bool lacks_votes_ = false;
};

inline constexpr std::string_view kRunAgain = "to be sure, run this again";
inline constexpr std::string_view kHasBegunLog =
    "This began the set's log. If the set has taken commands before, these servers lack that log, "
    "and one of the two will be lost; check `lockstep history`.\n";

/// Whole lines on what a change that is done has not been seen to do.
std::string caveats_of(const DeskAnswer& answer);

/// Throws std::runtime_error, which says whether anything may have changed, unless it is done.
/// `if_unknown` says how the request can safely be repeated.
void require_done(const DeskAnswer& answer, std::string_view if_unknown = kRunAgain);
/// The same, and prints that it is done.
void tell(const DeskAnswer& answer, std::string_view if_unknown = kRunAgain);

}  // namespace lockstep
