#pragma once

// Carries the lease's messages. Ballots go to the leading source sealed from end to end, by turns
// through the main supplier, the first backup and any direct link. So a relay can forge no vote,
// and its death or silence loses only some of them.

#include "core/lease/candidates.h"
#include "core/lease/lease.h"
#include "core/pull/puller.h"
#include "core/tree/routes.h"

namespace lockstep {

class Voting {
 public:
  /// `wins_ties` is for a source.
  Voting(TreeContext& context, Routes& routes, const Puller& puller, bool wins_ties, LocalTime now);

  /// Only a source's is of use.
  [[nodiscard]] Lease& lease() { return lease_; }
  [[nodiscard]] LeaseVoter& voter() { return voter_; }

  void peer_up(LocalTime now, const Peer& peer);
  /// At the leading source, of every routed message.
  void handle_from_node(LocalTime now, const Sender& sender, ByteView message);
  void handle_briefing(LocalTime now, const Briefing& briefing);
  /// At a source, from any node.
  void handle_roll(Signed<LeaseRoll> roll);
  /// Called every kPullTick. `spares_until` is as in a LeaseBallot, if this source may stand in.
  void tick(LocalTime now, std::optional<FrameNumber> spares_until);

  /// What to store, if it has changed since the last call.
  std::optional<Bytes> take_unsaved();
  void recall(ByteView stored);

 private:
  [[nodiscard]] bool is_genuine(const Signed<LeaseRoll>& roll) const;
  void heed_revocations();
  /// For a source, also notes what the beacon shows of the roll and of its own earlier votes.
  bool is_to_vote(LocalTime now, const Call& call);
  void vote(LocalTime now, std::optional<FrameNumber> spares_until);
  /// The servers by which a ballot could go, the main supplier first.
  [[nodiscard]] std::vector<NodeId> ways(LocalTime now, NodeId leader) const;
  void keep_roll(LocalTime now);
  /// Nothing if the last one is to stand. `mute` are the nodes that have yet to vote.
  [[nodiscard]] std::optional<LeaseRoll> next_roll(LocalTime now,
                                                   std::span<const NodeId> mute) const;
  void brief(LocalTime now, NodeId node, const std::optional<Briefing>& briefing);

  TreeContext& context_;
  Routes& routes_;
  const Puller& puller_;
  bool wins_ties_;
  LeasePapers papers_;
  LeaseVoter voter_;
  Lease lease_;
  /// All that tells one state of the papers from another.
  using Summary = std::tuple<std::uint32_t, bool, std::optional<Siding>, bool, bool, bool>;
  Summary saved_;
  LocalTime next_review_ = kLongAgo;

  /// The call that it last answered, and since when calls have been like that.
  Call answered_;
  std::optional<Departure> answered_departure_;
  LocalTime asked_since_ = kLongAgo;
  LocalTime voted_at_ = kLongAgo;
  size_t turn_ = 0;
  LocalTime briefed_at_ = kLongAgo;
  LocalTime shown_at_ = kLongAgo;

  // Of the leading source.
  Candidates candidates_;
  bool leads_ = false;
  LocalTime proposed_at_ = kLongAgo;
  LocalTime invited_at_ = kLongAgo;
  LocalTime mute_since_ = kNever;
};

}  // namespace lockstep
