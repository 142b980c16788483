#pragma once

// A source's count of its votes. No two sources hold the lease at one moment, since each way of
// holding it shares a voter with every way that another source could:
//
// - Every other source votes for it. This is the usual way, and needs no other node. A provisional
//   vote also needs the roll's, but those need not have begun.
// - Most of the roll does, not counting voters that have sided with another source.
// - It is fenced, which means that most of the roll has sided with it, and over a fifth of the roll
//   or half of its relays vote for it. So it outlives most sites once the other source has gone.
// - Four fifths of the roll and most of its relays do, whoever they have sided with.
//
// The sources on a roll fear no other, so one that is not on it needs a vote from one that is. A
// feed's first source needs nobody's leave until it has a roll, so a standby with none needs its
// vote.
//
// The roll changes only while the sources hear each other. Until the other has the new roll, the
// author needs both. A voter with a later roll than the source's does not count, so a source with
// an old disk has to learn that first. journal/lease.md has the designs that lost.

#include <deque>
#include <map>
#include <set>

#include "core/lease/voter.h"

namespace lockstep {

class Lease {
 public:
  /// `voter` is this source's own, by which it votes while it follows.
  Lease(NodeId self, bool is_standby, LeasePapers& papers, LeaseVoter& voter, LocalTime now)
      : self_(self),
        is_standby_(is_standby),
        fears_first_source_(is_standby),
        papers_(papers),
        voter_(voter),
        used_at_(now) {}

  /// For each beacon that this source signs.
  Call call(LocalTime now, std::uint64_t epoch, FeedTime time);
  /// Null before the first.
  [[nodiscard]] const Call* last_call() const {
    return calls_.empty() ? nullptr : &calls_.back().first;
  }
  void count(LocalTime now, NodeId from, Role role, const LeaseBallot& ballot);
  /// This source follows another, so the votes that it has are void.
  void resign();

  /// Nothing unless the lease is held now. Otherwise the time since which no other source can have
  /// held it.
  [[nodiscard]] std::optional<LocalTime> horizon(LocalTime now) const;
  /// The same, but for votes that have yet to begin too, and by calls made at `renewed_since` or
  /// later. It is kNever if the votes do not suffice.
  [[nodiscard]] LocalTime held_from(LocalTime now, LocalTime renewed_since = kLongAgo) const;
  /// Of the other sources' votes.
  [[nodiscard]] Duration term() const;
  /// Whether some other source may have to be kept from signing.
  [[nodiscard]] bool is_needed() const;
  /// It has no roll, or one from which it is missing.
  [[nodiscard]] bool is_stranger() const { return !papers_.roll || !is_on(papers_.roll->body); }
  [[nodiscard]] bool is_apart(LocalTime now) const;
  [[nodiscard]] bool has_voters() const { return papers_.roll && papers_.roll->body.size() > 0; }
  [[nodiscard]] bool is_standby() const { return is_standby_; }
  [[nodiscard]] bool is_fenced() const { return papers_.is_fenced; }
  /// When the ballots of all other sources had last come.
  [[nodiscard]] LocalTime in_touch_at() const;
  /// Whether the last of any said so.
  [[nodiscard]] bool may_others_stand_in() const;
  /// As in their ballots. Nothing until all have answered a call made at `asked_at` or later.
  [[nodiscard]] std::optional<std::uint64_t> spares_until(LocalTime asked_at) const;
  /// The sources whose ballots come now, on the roll or not.
  [[nodiscard]] std::vector<NodeId> sources_in_touch(LocalTime now) const;
  /// Whether all of those go by LeaseRoll::does_half_hold_fence.
  [[nodiscard]] bool do_all_know_half(LocalTime now) const;

  /// Whether this source may make the next roll, with itself and sources_in_touch() on it.
  [[nodiscard]] bool may_propose(LocalTime now) const;
  void propose(LocalTime now, Signed<LeaseRoll> roll);
  /// What that node is to be told, given its last ballot. Without any, it is asked to vote.
  [[nodiscard]] std::optional<Briefing> briefing_for(LocalTime now, Role role,
                                                     const LeaseBallot& ballot = {}) const;
  /// Whether a voter has sided with any source, which only a new roll undoes.
  [[nodiscard]] bool has_sidings() const;
  /// Of a genuine roll from another node.
  void learn(Signed<LeaseRoll> roll);
  /// Whether the feed's last leader went by a roll. A source without one must then learn it.
  void expect_roll(bool is_expected) { expects_roll_ = is_expected; }
  /// The sources on its rolls that are gone, by the operator's word. That may be this source's own
  /// name, if the roll has the machine that it replaces.
  void set_gone(std::set<NodeId> sources) { gone_ = std::move(sources); }
  /// For a standby: the feed has no first source to wait for.
  void note_first_source_gone() { fears_first_source_ = false; }

  /// The operator's word that no other source is signing. It lasts until the sources meet.
  void override_votes() { papers_.is_overridden = true; }
  [[nodiscard]] bool is_overridden() const { return papers_.is_overridden; }

  /// When the votes that it has will no longer do. The next program inherits that in an upgrade.
  [[nodiscard]] LocalTime held_until(LocalTime now) const;
  void inherit(LocalTime held_until) { inherited_until_ = held_until; }

  /// It has signed a frame.
  void note_use(LocalTime now) { used_at_ = now; }
  /// For a ballot that this source casts.
  void amend_own(LocalTime now, NodeId leader, const Call& call, LeaseBallot& ballot);

 private:
  struct Vote {
    LocalTime begins = kNever;
    LocalTime ends = kLongAgo;
    LocalTime called_at = kLongAgo;
    LocalTime came_at = kLongAgo;
    LeaseBallot ballot;
    /// Of a source: it is not provisional.
    bool is_firm = false;

    [[nodiscard]] bool lasts(LocalTime now, LocalTime renewed_since) const {
      return now < ends && called_at >= renewed_since;
    }
  };

  [[nodiscard]] bool is_on(const LeaseRoll& roll) const;
  /// On its rolls, and not gone.
  [[nodiscard]] std::vector<NodeId> listed_others() const;
  /// No roll binds this source, or any other that is left.
  [[nodiscard]] bool is_unbound() const { return is_stranger() && listed_others().empty(); }
  [[nodiscard]] bool awaits_meeting() const { return fears_first_source_ && is_unbound(); }
  /// Those whose votes together give the lease.
  [[nodiscard]] std::vector<NodeId> other_sources() const;
  /// Whether the last vote of a source in touch is provisional.
  [[nodiscard]] bool is_meeting(LocalTime now) const;
  /// Both are kNever if the votes do not suffice.
  [[nodiscard]] LocalTime horizon_by_sources(const std::map<NodeId, Vote>& votes, LocalTime now,
                                             LocalTime renewed_since = kLongAgo) const;
  [[nodiscard]] LocalTime horizon_by_roll(const LeaseRoll& roll, LocalTime now,
                                          LocalTime renewed_since) const;
  /// Since when a source on that roll has voted for this one, if this one is not on it.
  [[nodiscard]] LocalTime sponsored_from(const LeaseRoll& roll, LocalTime now,
                                         LocalTime renewed_since) const;
  [[nodiscard]] bool is_most(size_t count, const LeaseRoll& roll) const;
  void review_fence(LocalTime now);
  void review_agreement(LocalTime now);

  NodeId self_;
  bool is_standby_;
  bool fears_first_source_;
  LeasePapers& papers_;
  LeaseVoter& voter_;
  /// How long the other sources' answers have lately taken.
  Duration answer_time_{};
  /// The recent ones, and when each was made.
  std::deque<std::pair<Call, LocalTime>> calls_;
  /// Each one's last vote, and its last firm one.
  std::map<NodeId, Vote> sources_;
  std::map<NodeId, Vote> firm_;
  std::map<Seat, Vote> voters_;
  /// From when each voter that has sided with this source is free of its votes for others.
  std::map<Seat, LocalTime> sided_;
  /// The horizon when the roll last changed. New voters know nothing of what went before.
  LocalTime least_horizon_ = kLongAgo;
  LocalTime fenced_since_ = kLongAgo;
  LocalTime inherited_until_ = kLongAgo;
  LocalTime used_at_;
  std::set<NodeId> gone_;
  bool expects_roll_ = false;
  /// Since its start, another source has shown that there is no later roll.
  bool is_roll_sure_ = false;
};

}  // namespace lockstep
