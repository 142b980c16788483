#pragma once

// A server's copy of the log, and its part in adding to it.
//
// The next Revision is worked out aside. Meanwhile the feeds run on, and edges are answered from
// the last. All else here waits, so each step sees the log as the step before it has left it.

#include "core/control/copies.h"
#include "core/control/desk.h"
#include "core/control/latency_needs.h"
#include "core/control/log_exchange.h"
#include "core/control/revision.h"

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
  /// `note_change` is called after the log has changed.
  Replica(Neighbourhood& around, Saving& saving, const SecretSeed& seed,
          std::function<void(LocalTime)> note_change);

  [[nodiscard]] const DecisionLog& log() const { return log_; }
  [[nodiscard]] const Revision& revision() const { return revision_; }
  /// When it began to work out the next. kNever if it is not doing so.
  [[nodiscard]] LocalTime revising_since() const { return revising_since_; }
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
  [[nodiscard]] Unread unread() const { return unread_; }
  /// That nothing is unread holds only once the next restore() is done.
  void note_unread(Unread unread);
  /// Until it is false, the disk may hold more than this does.
  [[nodiscard]] bool is_restoring() const { return restores_ > 0; }

  /// `old_records` are what a release before the log stored.
  void restore(LocalTime now, Bytes log, Bytes votes, std::vector<ControlRecord> old_records);
  /// The records from before the log that may yet have to be adopted.
  [[nodiscard]] std::span<const ControlRecord> old_records() const { return old_records_; }
  /// See Control::file().
  void file(LocalTime now, RightsFile file, std::function<void(const std::string&)> reply);

  /// For any request but kRevoke.
  void serve(LocalTime now, DeskRequest request, Duration patience, DeskReply reply);
  /// A control that this source gives by itself. It is dropped if another entry comes first.
  void amend(LocalTime now, const ControlRecord& control, const std::string& feed);

  /// After the peer's word has changed.
  void review(LocalTime now, const Peer& peer);
  void handle_letter(LocalTime now, const Peer& from, Letter kind, Bytes body);
  /// As in LogExchange.
  bool handle_message(LocalTime now, const Peer& from, ByteView message) {
    return exchange_.handle_message(now, from, message);
  }
  void forget(NodeId peer);
  void tick(LocalTime now);
  /// Does all that has become possible.
  void advance(LocalTime now);

 private:
  using Step = std::function<void(LocalTime)>;

  [[nodiscard]] bool is_revising() const { return revising_since_ != kNever; }
  /// `then` may be empty. It is called once the log has what it will of the news.
  void revise(LocalTime now, Revision::News news, Step then);
  void take(LocalTime now, std::vector<SignedEntry> entries, Step then);
  void take_up(LocalTime now, Revision next);
  void put_letter_off(NodeId from, Letter kind, Bytes body);
  /// Goes on with what has waited for a revision.
  void resume(LocalTime now);
  void propose_file(LocalTime now);
  [[nodiscard]] std::string complaint_about_file() const;
  /// For a control, or to move a match's end.
  [[nodiscard]] Coordinator::Draft draft_for(LocalTime now, const DeskRequest& request) const;
  /// These two are the Coordinator's hooks.
  [[nodiscard]] std::string doubt(LocalTime now) const;
  std::string doubt_of_head(LocalTime now);
  [[nodiscard]] std::string doubt_of_vote(LocalTime now) const;
  /// Why a log that has one keeper may have gone on elsewhere, or nothing.
  [[nodiscard]] std::string doubt_of_lone_log(LocalTime now) const;
  /// See DeskAnswer::awaited.
  [[nodiscard]] std::vector<Keeper> awaited_hosts(LocalTime now) const;
  void note_proof();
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
  Step note_change_;
  SecretSource secrets_;
  Revision revision_;
  const DecisionLog& log_ = revision_.log;
  LocalTime revising_since_ = kNever;
  /// What waits for that to end. As on the way here, a letter replaces the last of its kind.
  std::deque<Step> waiting_;
  std::map<std::pair<NodeId, Letter>, Bytes> waiting_letters_;
  Unread unread_ = Unread::kNothing;
  Unread unread_once_restored_ = Unread::kNothing;
  size_t restores_ = 0;
  Examiner examiner_{around_.aside, log_};
  Voter voter_;
  Census census_;
  LogExchange exchange_;
  Copies copies_;
  VoterSet voter_set_;
  Coordinator coordinator_;
  LatencyNeeds needs_{around_, census_};
  std::vector<ControlRecord> old_records_;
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
