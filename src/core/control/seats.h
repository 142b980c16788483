#pragma once

// Who should keep the log. Nobody has to say: the first change that needs a vote has a source seat
// itself and two other servers, or itself alone in a smaller set. From then on the keepers replace
// one of their number at a time, when it has lost its disk, has left, or has long been silent.
//
// Any one disk may be old or empty. So a change is confirmed only once it is on the disks of other
// witnesses, and a server that has started catches up with those before its vote counts.

#include "core/control/census.h"

namespace lockstep {

class Seats {
 public:
  struct Proposal {
    Change change;
    DecisionLog::Seating seating;
  };

  Seats(Neighbourhood& around, const DecisionLog& log, Voter& voter, Census& census)
      : around_(around), log_(log), voter_(voter), census_(census) {}

  /// Returns whether the witnesses may have changed.
  bool handle_letter(const Peer& from, Letter kind, ByteView body);
  void forget(NodeId peer) { known_.erase(peer); }
  /// Answers the servers that have asked for this one's candidacy.
  void advance(LocalTime now);
  /// Asks each live server for its own. Returns whether all have come.
  bool gather(LocalTime now);
  /// Of this server and the live ones, the best first.
  std::vector<std::pair<Keeper, Candidacy>> candidates(LocalTime now);

  /// Whether there are no keepers, or they can never vote again and a source may replace them.
  [[nodiscard]] bool are_vacant(LocalTime now) const;
  /// The servers that hold whatever was confirmed: three keepers, or every server if one keeps the
  /// log alone, or else those that vote on a seating. Only the first have keys.
  [[nodiscard]] std::vector<Keeper> witnesses(LocalTime now) const;
  /// Whether most of the keepers' keys are revoked, so that a source may have replaced them.
  [[nodiscard]] bool are_in_question() const;
  /// The witnesses for want of which a change is not yet confirmed. That takes most of them, or all
  /// if one keeps the log alone.
  [[nodiscard]] std::vector<Keeper> awaited(LocalTime now,
                                            const std::function<bool(const Keeper&)>& has_it) const;
  /// The servers that are neither heard nor revoked, if they are enough to have confirmed a change
  /// that no server in reach has. Otherwise nothing.
  [[nodiscard]] std::vector<Keeper> may_decide_apart(LocalTime now) const;
  /// At a source. Nothing while its voting key is not on disk, or it lacks a second of three.
  std::optional<Proposal> fill(LocalTime now);

  /// A few times a second: a change that the keepers should vote on.
  std::optional<Proposal> review(LocalTime now);

 private:
  struct Known {
    std::optional<Candidacy> candidacy;
    LocalTime asked_at = kLongAgo;
    bool wants_ours = false;
  };

  using Candidates = std::vector<std::pair<Keeper, Candidacy>>;

  [[nodiscard]] bool is_own(const Keeper& keeper) const;
  [[nodiscard]] std::vector<ControlRecord> revocations_of_keepers() const;
  [[nodiscard]] bool is_first_to_act(LocalTime now) const;
  std::optional<Proposal> relieve_lone_relay(LocalTime now);
  /// Both are given this server's candidacy first.
  [[nodiscard]] std::optional<Proposal> review_lone_seat(LocalTime now, Candidates all) const;
  [[nodiscard]] std::optional<Proposal> review_three_seats(LocalTime now, Candidates spare) const;
  [[nodiscard]] bool is_away(LocalTime now, const Keeper& keeper) const;
  [[nodiscard]] Gossip::Word word_of(const Keeper& server) const;
  void watch_keepers(LocalTime now);
  void meet_witnesses(LocalTime now);

  Neighbourhood& around_;
  const DecisionLog& log_;
  Voter& voter_;
  Census& census_;
  std::map<NodeId, Known> known_;
  /// When each keeper was last heard with its log on disk, or else first missed.
  std::map<NodeId, LocalTime> heard_at_;
  LocalTime meet_at_ = kLongAgo;
};

/// The first of `candidates`, and two more if there are, with their candidacies.
Seats::Proposal seat_first_of(std::span<const std::pair<Keeper, Candidacy>> candidates);

}  // namespace lockstep
