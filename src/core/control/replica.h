#pragma once

// A server's copy of the log, and its part in adding to it.

#include "core/control/copies.h"
#include "core/control/desk.h"
#include "core/control/latency_needs.h"
#include "core/control/log_exchange.h"

namespace lockstep {

/// What a server has yet to read of its disk.
enum class Unread : std::uint8_t {
  kNothing,
  kSomething,
  /// A log is there.
  kLog,
};

class Replica {
 public:
  /// `note_change` is called after the log has changed, with the entries that a fork has cost.
  Replica(Neighbourhood& around, Saving& saving, const SecretSeed& seed,
          std::function<void(LocalTime, std::span<const SignedEntry>)> note_change);

  [[nodiscard]] const DecisionLog& log() const { return log_; }
  LogExchange& exchange() { return exchange_; }
  Voter& voter() { return voter_; }
  [[nodiscard]] const VoterSet& voter_set() const { return voter_set_; }
  Census& census() { return census_; }
  [[nodiscard]] const Census& census() const { return census_; }
  /// Whether rights may have been stated that this server cannot get at.
  [[nodiscard]] bool has_lost_rights() const;

  /// See DeskRequest::admitted and DeskRequest::mark.
  void note_folder(LocalTime now, std::span<const KnownServer> admitted,
                   const std::optional<LogMark>& mark);
  /// Until it is nothing, the server gives no vote and takes no request.
  Unread unread = Unread::kNothing;

  /// `old_records` are what a release before the log stored.
  void restore(LocalTime now, ByteView log, ByteView votes, std::vector<ControlRecord> old_records);
  /// The records from before the log that may yet have to be adopted.
  [[nodiscard]] std::span<const ControlRecord> old_records() const { return old_records_; }
  /// See Control::file().
  std::string file(LocalTime now, RightsFile file);

  /// For any request but kRevoke.
  void serve(LocalTime now, DeskRequest request, Duration patience, DeskReply reply);
  /// A control that this source gives by itself. It is dropped if another entry comes first.
  void amend(LocalTime now, const ControlRecord& control, const std::string& feed);

  void handle_letter(LocalTime now, const Peer& from, Letter kind, ByteView body);
  void forget(NodeId peer);
  void tick(LocalTime now);
  /// Does all that has become possible.
  void advance(LocalTime now);

 private:
  void take(LocalTime now, std::span<const SignedEntry> entries);
  /// Until there are keepers, what was signed beforehand goes into the log without a vote.
  void add_documents(LocalTime now);
  void propose_file(LocalTime now);
  /// What this server's rights file has to add to the log.
  [[nodiscard]] std::optional<Change> change_by_file() const;
  [[nodiscard]] std::string complaint_about(const FileStanding& standing) const;
  [[nodiscard]] Change change_for(LocalTime now, const DeskRequest& request) const;
  /// These two are the Coordinator's hooks.
  [[nodiscard]] std::string doubt(LocalTime now) const;
  std::string doubt_of_head(LocalTime now);
  [[nodiscard]] std::string doubt_of_vote(LocalTime now) const;
  /// Why a log that has one keeper may have gone on elsewhere, or nothing.
  [[nodiscard]] std::string doubt_of_lone_log(LocalTime now) const;
  /// See DeskAnswer::awaited.
  [[nodiscard]] std::vector<Keeper> awaited_hosts(LocalTime now) const;
  void note_proof();
  void note_log(LocalTime now, const Position& before);
  void leave_copies(LocalTime now);
  /// For an entry that a command has signed.
  void propose(LocalTime now, DeskRequest request, Duration patience, const DeskReply& reply);
  /// For a change that this server drafts and signs.
  void sign_for(LocalTime now, const DeskRequest& request, Duration patience,
                const DeskReply& reply);
  /// For another server that asks this source to bootstrap.
  void answer_plea(LocalTime now, const Peer& from, ByteView body);
  void review_keepers(LocalTime now);
  void answer_surveys(LocalTime now);
  [[nodiscard]] DeskAnswer answer_with_log(LocalTime now, const DeskRequest& request) const;
  /// See DeskAnswer::is_current.
  [[nodiscard]] bool is_current(LocalTime now) const;
  /// Wraps `reply`, so that its answer says what became of the log and who has the change.
  DeskReply with_news(DeskReply reply);
  void answer_confirmed(LocalTime now);

  /// A change that is done, whose answer waits a moment for the sources to have it.
  struct Confirmed {
    DeskAnswer answer;
    DeskReply reply;
    LocalTime at;
  };
  struct Survey {
    DeskRequest request;
    DeskReply reply;
    LocalTime began;
  };

  Neighbourhood& around_;
  Saving& saving_;
  std::function<void(LocalTime, std::span<const SignedEntry>)> note_change_;
  DecisionLog log_;
  Voter voter_;
  Census census_;
  LogExchange exchange_;
  Copies copies_;
  VoterSet voter_set_;
  Coordinator coordinator_;
  LatencyNeeds needs_{around_, census_};
  std::vector<ControlRecord> old_records_;
  RightsFile file_;
  std::optional<FiledTable> filed_;
  bool has_filed_seal_ = false;
  /// How the file stood when the log last changed.
  FileStanding standing_{FileStanding::Kind::kNothingNew};
  std::string complaint_;
  std::vector<Survey> surveys_;
  std::vector<Confirmed> confirmed_;
  /// When a command last read the log here.
  LocalTime read_at_ = kLongAgo;
  LocalTime started_at_ = kNever;
  LocalTime vote_open_since_ = kNever;
  RateLimit own_changes_{1s, 2};
  RateLimit reviews_{500ms};
  bool is_advancing_ = false;
};

}  // namespace lockstep
