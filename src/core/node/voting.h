#pragma once

// Carries the lease's messages. Ballots go to the leading source sealed from end to end, by turns
// through the main supplier, the first backup and any direct link. So a relay can forge no vote,
// and its death or silence loses only some of them.

#include "core/lease/candidates.h"
#include "core/lease/lease.h"
#include "core/node/held_seat.h"
#include "core/node/roll_call.h"
#include "core/pull/puller.h"
#include "core/tree/routes.h"

namespace lockstep {

class Voting {
 public:
  /// What the operator has said of a source on the roll.
  struct Fates {
    /// It is gone, and has not merely been given a new key.
    std::function<bool(const LeaseRoll::Source&)> is_revoked;
    /// The plan has taken it off the feed, which it may not have heard.
    std::function<bool(const LeaseRoll::Source&)> has_left;
  };

  /// `is_standby` is for a source.
  Voting(TreeContext& context, Routes& routes, const Puller& puller, HeldSeat& seat,
         bool is_standby, LocalTime now);

  /// Only a source's is of use.
  [[nodiscard]] Lease& lease() { return lease_; }
  [[nodiscard]] const LeasePapers& papers() const { return papers_; }
  [[nodiscard]] LeaseVoter& voter() { return voter_; }

  void peer_up(LocalTime now, const Peer& peer);
  /// At the leading source, of every routed message.
  void handle_from_node(LocalTime now, const Sender& sender, ByteView message);
  void handle_briefing(LocalTime now, const Briefing& briefing);
  /// At a source, from any node.
  void handle_roll(Signed<LeaseRoll> roll);
  /// Called every kPullTick. `spares_until` is as in a LeaseBallot, if this source may stand in.
  void tick(LocalTime now, std::optional<FrameNumber> spares_until);

  /// At a source: the feed's newest, as far as it knows.
  void note_last_epoch(const SignedEpoch& signed_epoch);

  // The host calls the rest, between jobs.
  /// Whether this voter hears the beacons of another source.
  [[nodiscard]] bool follows_other_than(LocalTime now, NodeId source) const;
  /// At a source, at each of the host's ticks.
  void heed(LocalTime now, const Fates& fates);
  void call_by_link(LocalTime now, const RollCall::Caller& caller);
  void handle_link_ballot(LocalTime now, const Peer& from, const LinkBallot& answer);
  /// Whether that relay is to open the feed. A source takes the lead only if a node that has the
  /// feed open lacks the leader too, and must do so by night as well, to be fenced by morning.
  [[nodiscard]] bool is_to_wake(LocalTime now, NodeId relay) const;

 private:
  [[nodiscard]] Signed<LeaseRoll> sign(LeaseRoll roll) const;
  void go_on_alone();
  /// For a source, also notes what the beacon shows of the roll and of its own earlier votes.
  bool is_to_vote(LocalTime now, const Call& call);
  void vote(LocalTime now, std::optional<FrameNumber> spares_until);
  /// The servers by which a ballot could go, the main supplier first.
  [[nodiscard]] std::vector<NodeId> ways(LocalTime now, NodeId leader) const;
  void keep_roll(LocalTime now);
  /// Nothing if the last one is to stand.
  [[nodiscard]] std::optional<LeaseRoll> next_roll(LocalTime now) const;
  void brief(LocalTime now, NodeId node, const std::optional<Briefing>& briefing);

  TreeContext& context_;
  Routes& routes_;
  const Puller& puller_;
  HeldSeat& seat_;
  LeasePapers& papers_ = seat_.papers();
  LeaseVoter& voter_ = seat_.voter();
  Lease lease_;
  LocalTime started_at_;
  LocalTime next_review_ = kLongAgo;

  /// The call that it last answered, and since when calls have been like that.
  Call answered_;
  std::optional<Departure> answered_departure_;
  LocalTime asked_since_ = kLongAgo;
  LocalTime voted_at_ = kLongAgo;
  size_t turn_ = 0;
  LocalTime briefed_at_ = kLongAgo;
  LocalTime shown_at_ = kLongAgo;

  /// At a source: the last other one that it knows to have led.
  std::optional<LeaseRoll::Source> last_leader_;

  // Of the leading source.
  Candidates candidates_;
  bool leads_ = false;
  LocalTime proposed_at_ = kLongAgo;
  LocalTime invited_at_ = kLongAgo;
  RollCall roll_call_{papers_};
};

}  // namespace lockstep
