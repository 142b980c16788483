#pragma once

// Who may vote on the log of decisions.
//
// The voters are the keepers that the log's last entry names: three servers, or one in a set of
// fewer. An entry needs the votes of most of them. Other servers only copy the log, and edges and
// operators never vote. A vote counts only if
//  - it is signed with the voting key that the log has for that keeper, so a keeper that has lost
//    its disk has no vote until the others have taken its new key; and
//  - that keeper has caught up with the witnesses since it started, as its disk may be old.
//
// The voters change in three ways:
//  - Reconfiguration. The keepers vote on an entry that replaces one of them, which has lost its
//    disk, has left or has long been silent; or that goes from one keeper to three, or back.
//  - Bootstrap. If there are no keepers, or they can never vote again, a source names itself and up
//    to two others. The witnesses vote on that, or with fewer than three, one server alone.
//  - Renewal. The admitting key begins a new generation of the log, and needs no vote.
//
// The witnesses are the servers whose disks confirm an entry. Usually they are the keepers.

#include "core/control/census.h"

namespace lockstep {

class VoterSet {
 public:
  struct Proposal {
    Change change;
    DecisionLog::Reconfiguration reconfiguration;
  };

  VoterSet(Neighbourhood& around, const DecisionLog& log, Voter& voter, Census& census)
      : around_(around), log_(log), voter_(voter), census_(census) {}

  /// Returns whether the witnesses may have changed.
  bool handle_letter(const Peer& from, Letter kind, ByteView body);
  void forget(NodeId peer) { known_.erase(peer); }
  /// Answers the servers that have asked for this one's candidacy.
  void advance(LocalTime now);
  /// Asks each live server for its candidacy. Returns whether all have come.
  bool gather(LocalTime now);
  /// The candidacies of this server and the live ones, the best first.
  std::vector<std::pair<Keeper, Candidacy>> candidates(LocalTime now);

  /// Whether there are no keepers, or they can never vote again and a source may replace them.
  [[nodiscard]] bool needs_bootstrap(LocalTime now) const;
  /// The servers that hold whatever was confirmed: three keepers, or every server if one keeps the
  /// log alone, or else those that vote on a bootstrap. Only keepers are given with their keys.
  [[nodiscard]] std::vector<Keeper> witnesses(LocalTime now) const;
  /// Whether most of the keepers' keys are revoked, so that a source may have replaced them.
  [[nodiscard]] bool is_mostly_revoked() const;
  /// The witnesses for want of which a change is not yet confirmed. That takes most of them, or all
  /// if one keeps the log alone.
  [[nodiscard]] std::vector<Keeper> awaited(LocalTime now,
                                            const std::function<bool(const Keeper&)>& has_it) const;
  /// The servers that are neither heard nor revoked, if they are enough to have confirmed a change
  /// that no server in reach has. Otherwise nothing.
  [[nodiscard]] std::vector<Keeper> may_decide_apart(LocalTime now) const;
  /// The keepers that this source would name. Nothing while its voting key is not on disk, or it
  /// lacks a second of three.
  std::optional<Proposal> propose_bootstrap(LocalTime now);

  /// The change of keepers that is due, if any. Call it a few times a second.
  std::optional<Proposal> propose_reconfiguration(LocalTime now);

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
  /// These two take a list that begins with this server's candidacy.
  [[nodiscard]] std::optional<Proposal> review_lone_keeper(LocalTime now, Candidates all) const;
  [[nodiscard]] std::optional<Proposal> review_three_keepers(LocalTime now, Candidates spare) const;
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
VoterSet::Proposal keepers_from(std::span<const std::pair<Keeper, Candidacy>> candidates);

}  // namespace lockstep
