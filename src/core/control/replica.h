#pragma once

// A server's copy of the log, and its part in adding to it.

#include "core/control/desk.h"
#include "core/control/log_exchange.h"

namespace lockstep {

class Replica {
 public:
  /// `note_change` is called after the log has changed, with the entries that a fork has cost.
  Replica(Neighbourhood& around, Saving& saving, const SecretSeed& seed,
          std::function<void(LocalTime, std::span<const SignedEntry>)> note_change);

  [[nodiscard]] const DecisionLog& log() const { return log_; }
  LogExchange& exchange() { return exchange_; }
  Voter& voter() { return voter_; }
  [[nodiscard]] const Seats& seats() const { return seats_; }
  /// Whether edges show that rights were stated, which no server that this one hears has.
  [[nodiscard]] bool has_lost_rights() const;

  /// From a command; see DeskRequest::admitted.
  void note_all_admitted(std::span<const AdmittedServer> servers);
  /// A source that is cut off with an old or empty disk must not take itself for a set of one. Its
  /// key file cannot tell it, since that may be older than the other servers.
  [[nodiscard]] bool may_be_cut_off() const;

  /// `old_records` are what a release before the log stored.
  void restore(LocalTime now, ByteView log, ByteView votes, std::vector<ControlRecord> old_records);
  /// Those that may yet have to be adopted.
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
  [[nodiscard]] std::string complaint_about(const FileStanding& standing) const;
  [[nodiscard]] Change change_for(LocalTime now, const DeskRequest& request) const;
  [[nodiscard]] std::string doubt(LocalTime now) const;
  /// For an entry that a command has signed.
  void propose(LocalTime now, DeskRequest request, Duration patience, const DeskReply& reply);
  /// For a change that this server drafts and signs.
  void sign_for(LocalTime now, const DeskRequest& request, Duration patience,
                const DeskReply& reply);
  void review_seats(LocalTime now);
  void answer_surveys(LocalTime now);
  [[nodiscard]] DeskAnswer answer_with_log(LocalTime now, const DeskRequest& request) const;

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
  LogExchange exchange_;
  Seats seats_;
  Clerk clerk_;
  std::vector<ControlRecord> old_records_;
  RightsFile file_;
  std::optional<FiledTable> filed_;
  /// How the file stood when the log last changed.
  FileStanding standing_{FileStanding::Kind::kNothingNew};
  std::string complaint_;
  std::vector<Survey> surveys_;
  LocalTime started_at_ = kNever;
  RateLimit own_changes_{1s, 2};
  RateLimit reviews_{500ms};
  /// Since it started, the admitting key's folder or another node has shown it what the set is.
  bool knows_set_ = false;
  bool is_advancing_ = false;
};

}  // namespace lockstep
