#pragma once

// A vote is a span of time. It ends one term after the beacon that it answers was signed, and it
// begins when the voter's last vote for any other source has ended. So one voter's votes for two
// sources never overlap, and no two clocks need agree.
//
// A node that restarts waits out the vote that it may have cast. A source need not if it has only
// just held the lease, or if the feed's last leader is fenced and its disk shows no siding. So any
// vote that it could forget in one of those ways is *provisional*, and holds only beside the roll's
// (journal/first-rolls-and-forgotten-votes.md).

#include "core/lease/roll.h"

namespace lockstep {

/// Time for a beacon to reach the far side of the world and a ballot to come back, with one lost.
inline constexpr Duration kLeaseTerm = 1s;
/// Sources that are short of processor time give each other longer votes.
inline constexpr Duration kLongestTerm = 3s;

/// While the sources are in touch, a ballot only shows that the voter is there.
inline constexpr Duration kIdleVoteEvery = 1s;
inline constexpr Duration kVoteEvery = 200ms;

/// A leader counts on the other source's vote for only so long, since that source must wait as long
/// after a restart. The rest of the term lets it use a keyframe that comes a second after its
/// start.
constexpr Duration relied_part_of(Duration term) { return term - 50ms; }

/// What a beacon asks of voters.
struct Call {
  std::uint64_t epoch = 0;
  FeedTime time{};
  /// The version of the source's roll, or 0 if it needs nobody's leave.
  std::uint32_t roll = 0;
  /// It does not hear every other source.
  bool is_apart = false;
  /// Of a source's vote. Any other lasts for kLeaseTerm.
  Duration term = kLeaseTerm;
};

/// The newest call that a source finds in the feed after a restart. There may be later ones.
struct LastCall {
  Call call;
  /// kNever until the source has the feed's time.
  LocalTime made_at = kNever;
  bool is_own = false;
  bool had_lease = false;
  bool was_fenced = false;
};

struct LeaseBallot {
  /// Of the call.
  std::uint64_t epoch = 0;
  FeedTime time{};
  /// How long after its sending the vote begins. It is negative for one that has begun.
  std::chrono::duration<std::int32_t, std::milli> begins_in{};
  /// The version of the voter's roll.
  std::uint32_t roll = 0;
  bool is_briefed = false;
  /// A source shows it only once its disk has it.
  std::optional<Siding> siding;
  /// From a source: it is hot, or may be with its next pictures, and so may sign spares.
  bool may_stand_in = false;
  /// From a source: its spares before this frame may have other times than the call's departure.
  std::uint64_t spares_until = 0;
  /// From a source: it could forget this vote in a restart.
  bool is_provisional = false;
  /// From a source: its release goes by LeaseRoll::does_half_hold_fence, and calls seats on their
  /// links.
  bool knows_half = false;
  /// From a source: it is not the feed's first.
  bool is_standby = false;
  /// From a source: it lasts for kLeaseTerm only, until the disk shows that votes are longer.
  bool is_short = false;

  static auto fields(auto& self) {
    return std::tie(self.epoch, self.time, self.begins_in, self.roll, self.is_briefed, self.siding,
                    self.may_stand_in, self.spares_until, self.is_provisional, self.knows_half,
                    self.is_standby, self.is_short);
  }
};

/// Asks a node to vote, or brings it a newer roll.
struct Briefing {
  std::optional<Signed<LeaseRoll>> roll;
  /// Of the sender's own roll, which may be newer still.
  std::uint32_t version = 0;

  static auto fields(auto& self) { return std::tie(self.roll, self.version); }
};

/// When a node's votes end. It passes to the next program in an upgrade.
struct Promises {
  NodeId last_source{};
  LocalTime last_ends{};
  /// Of those for all other sources.
  LocalTime others_end{};
  /// Of a source: when it last called as the holder, or else started.
  LocalTime held_at = kLongAgo;

  static auto fields(auto& self) {
    return std::tie(self.last_source, self.last_ends, self.others_end, self.held_at);
  }
};

/// What a source's disk must have before its ballots may show it.
struct Pledges {
  std::optional<Siding> siding;
  bool gives_long_votes = false;

  static Pledges in(const LeasePapers& papers) { return {papers.siding, papers.gives_long_votes}; }
  bool operator==(const Pledges&) const = default;
};

class LeaseVoter {
 public:
  /// It may have voted for anybody just before it started.
  LeaseVoter(LeasePapers& papers, Role role, LocalTime now);

  /// `heard_at`: when the call came here.
  LeaseBallot vote(LocalTime now, NodeId source, const Call& call, LocalTime heard_at);
  /// Its roll must be genuine.
  void take(const Briefing& briefing);
  /// When its votes for all sources but that one end.
  [[nodiscard]] LocalTime free_for(NodeId source) const;

  /// For a source, at each call that it makes while it holds the lease.
  void note_held(LocalTime now);
  /// Its disk now has that.
  void note_stored(const Pledges& pledges) { stored_ = pledges; }
  /// For a source, whose restart would otherwise cost the longest term.
  void note_last_call(const LastCall& last);
  /// Whether that could still free it sooner. It cannot after the first vote.
  [[nodiscard]] bool awaits_last_call(LocalTime now) const {
    return started_at_ && now < *started_at_ + kLongestTerm;
  }

  [[nodiscard]] const Promises& promises() const { return promises_; }
  void inherit(const Promises& promises) {
    promises_ = promises;
    started_at_.reset();
  }

 private:
  void take_side(NodeId source, const Call& call);

  LeasePapers& papers_;
  bool is_source_;
  Promises promises_;
  Pledges stored_;
  LocalTime long_call_at_ = kLongAgo;
  /// Until it first votes.
  std::optional<LocalTime> started_at_;
};

/// For LeaseBallot::begins_in.
std::chrono::duration<std::int32_t, std::milli> time_until(LocalTime now, LocalTime moment);

}  // namespace lockstep
