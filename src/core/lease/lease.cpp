#include "core/lease/lease.h"

#include <ranges>

#include "core/base/ensure.h"

namespace lockstep {
namespace {

/// A source votes ten times a second, so this share of a term is a silence.
constexpr int kSilencesInATerm = 3;
/// One slow answer, as after a freeze, must not lengthen the next takeover by much.
constexpr Duration kMostSlowing = 100ms;
constexpr int kAnswersToRecover = 16;

}  // namespace

Duration Lease::term() const {
  return std::clamp<Duration>(std::chrono::floor<std::chrono::milliseconds>(2 * answer_time_),
                              kLeaseTerm, kLongestTerm);
}

Call Lease::call(LocalTime now, std::uint64_t epoch, FeedTime time) {
  while (!calls_.empty() && now > calls_.front().second + kLongestTerm) calls_.pop_front();
  review_fence(now);
  if (horizon(now)) voter_.note_held(now);
  const Call call{epoch, time, is_needed() ? papers_.version() : 0,
                  is_apart(now) || is_meeting(now), term()};
  calls_.emplace_back(call, now);
  return call;
}

void Lease::count(LocalTime now, NodeId from, Role role, const LeaseBallot& ballot) {
  const auto answered = std::ranges::find_if(calls_, [&](const auto& made) {
    return made.first.epoch == ballot.epoch && made.first.time == ballot.time;
  });
  if (answered == calls_.end()) return;
  const auto& [call, called_at] = *answered;
  // A source that has not stored a siding could take this fence for proof that it has not voted.
  const bool knows_fence =
      !papers_.is_fenced || (ballot.siding && ballot.siding->roll >= papers_.version());
  const Duration term = ballot.is_short ? kLeaseTerm : call.term;
  const Vote vote{now + ballot.begins_in,
                  called_at + (role == Role::kSource ? relied_part_of(term) : kLeaseTerm),
                  called_at,
                  now,
                  ballot,
                  !ballot.is_provisional && knows_fence};
  if (role == Role::kSource) {
    const Duration slower = now - called_at - answer_time_;
    answer_time_ += slower > 0s ? std::min(slower, kMostSlowing) : slower / kAnswersToRecover;
    if (Vote& held = sources_[from]; called_at >= held.called_at) held = vote;
    if (Vote& held = firm_[from]; vote.is_firm && called_at >= held.called_at) held = vote;
    is_roll_sure_ |= papers_.roll && ballot.roll == papers_.version();
    if (horizon_by_sources(firm_, now) <= now) papers_.is_overridden = false;
    return review_agreement(now);
  }
  const Seat seat = seat_of(from);
  const auto is_seated = [seat](const auto& roll) { return roll && roll->body.seats(seat); };
  if (!is_seated(papers_.roll) && !is_seated(papers_.previous)) return;
  if (Vote& held = voters_[seat]; called_at >= held.called_at) held = vote;
  if (ballot.siding == Siding{self_, papers_.version()}) sided_.try_emplace(seat, vote.begins);
}

void Lease::resign() {
  calls_.clear();
  sources_.clear();
  firm_.clear();
  voters_.clear();
  inherited_until_ = kLongAgo;
  papers_.is_overridden = false;
}

bool Lease::is_on(const LeaseRoll& roll) const {
  // A fence shows that this is the machine on the roll, though its key has been revoked since.
  return roll.sources.empty() ||
         (roll.lists(self_) && (!gone_.contains(self_) || papers_.is_fenced));
}

std::vector<NodeId> Lease::listed_others() const {
  std::vector<NodeId> others;
  for (const auto* roll : {&papers_.roll, &papers_.previous}) {
    if (!*roll) continue;
    for (const LeaseRoll::Source& source : (*roll)->body.sources) {
      if (source.id() != self_ && !gone_.contains(source.id())) others.push_back(source.id());
    }
  }
  return others;
}

std::vector<NodeId> Lease::other_sources() const {
  if (!awaits_meeting()) return listed_others();
  std::vector<NodeId> firsts;
  for (const auto& [source, vote] : sources_) {
    if (!vote.ballot.is_standby) firsts.push_back(source);
  }
  return firsts;
}

bool Lease::is_needed() const {
  if (!papers_.roll) return expects_roll_ || awaits_meeting();
  return !papers_.roll->body.sources.empty() && (awaits_meeting() || !listed_others().empty());
}

LocalTime Lease::in_touch_at() const {
  const std::vector<NodeId> others = other_sources();
  LocalTime earliest = others.empty() && is_stranger() ? kLongAgo : kNever;
  for (const NodeId source : others) {
    const auto vote = sources_.find(source);
    earliest = std::min(earliest, vote != sources_.end() ? vote->second.came_at : kLongAgo);
  }
  return earliest;
}

bool Lease::is_apart(LocalTime now) const {
  return is_needed() && now > in_touch_at() + (term() / kSilencesInATerm);
}

bool Lease::is_meeting(LocalTime now) const {
  return is_needed() && std::ranges::any_of(sources_in_touch(now), [this](NodeId source) {
           return !sources_.at(source).is_firm;
         });
}

bool Lease::may_others_stand_in() const {
  return std::ranges::any_of(sources_,
                             [](const auto& entry) { return entry.second.ballot.may_stand_in; });
}

std::optional<std::uint64_t> Lease::spares_until(LocalTime asked_at) const {
  std::uint64_t until = 0;
  for (const NodeId source : other_sources()) {
    const auto vote = sources_.find(source);
    if (vote == sources_.end() || vote->second.called_at < asked_at) return std::nullopt;
    until = std::max(until, vote->second.ballot.spares_until);
  }
  return until;
}

std::vector<NodeId> Lease::sources_in_touch(LocalTime now) const {
  std::vector<NodeId> found;
  for (const auto& [source, vote] : sources_) {
    if (now <= vote.came_at + (term() / kSilencesInATerm) && now < vote.ends)
      found.push_back(source);
  }
  return found;
}

bool Lease::do_all_know_half(LocalTime now) const {
  return std::ranges::all_of(sources_in_touch(now), [this](NodeId source) {
    return sources_.at(source).ballot.knows_half;
  });
}

std::optional<LocalTime> Lease::horizon(LocalTime now) const {
  const LocalTime since = held_from(now);
  return since <= now ? std::optional(since) : std::nullopt;
}

LocalTime Lease::held_from(LocalTime now, LocalTime renewed_since) const {
  if (!is_needed() || papers_.is_overridden || now < inherited_until_) return kLongAgo;
  if (!papers_.roll && expects_roll_) return kNever;
  if (awaits_meeting()) return horizon_by_sources(firm_, now, renewed_since);
  LocalTime by_roll = voter_.free_for(self_);
  for (const auto* roll : {&papers_.roll, &papers_.previous}) {
    if (!*roll) continue;
    by_roll = std::max({by_roll, horizon_by_roll((*roll)->body, now, renewed_since),
                        sponsored_from((*roll)->body, now, renewed_since)});
  }
  // A source that has forgotten its vote needs the roll, which makes it wait for its votes for us.
  const LocalTime by_sources =
      horizon_by_sources(by_roll != kNever ? sources_ : firm_, now, renewed_since);
  return std::max(std::min(by_sources, by_roll), least_horizon_);
}

LocalTime Lease::horizon_by_sources(const std::map<NodeId, Vote>& votes, LocalTime now,
                                    LocalTime renewed_since) const {
  const std::vector<NodeId> others = other_sources();
  LocalTime since = others.empty() && is_stranger() ? kNever : kLongAgo;
  for (const NodeId source : others) {
    const auto vote = votes.find(source);
    if (vote == votes.end() || !vote->second.lasts(now, renewed_since)) return kNever;
    since = std::max(since, vote->second.begins);
  }
  return since;
}

LocalTime Lease::sponsored_from(const LeaseRoll& roll, LocalTime now,
                                LocalTime renewed_since) const {
  if (is_on(roll)) return kLongAgo;
  LocalTime since = kNever;
  for (const auto& [source, vote] : sources_) {
    if (roll.lists(source) && vote.lasts(now, renewed_since)) since = std::min(since, vote.begins);
  }
  return since;
}

bool Lease::is_most(size_t count, const LeaseRoll& roll) const {
  const bool wins_ties = !roll.sources.empty() && roll.sources.front().id() == self_;
  return (2 * count) + (wins_ties ? 1 : 0) > roll.size();
}

LocalTime Lease::horizon_by_roll(const LeaseRoll& roll, LocalTime now,
                                 LocalTime renewed_since) const {
  // With no seats every count is a tie.
  if (roll.size() == 0) return roll.sources.empty() || is_most(0, roll) ? kLongAgo : kNever;
  std::vector<std::pair<LocalTime, Seat>> votes;
  for (const auto& [seat, vote] : voters_) {
    if (vote.lasts(now, renewed_since) && vote.ballot.is_briefed &&
        vote.ballot.roll <= papers_.version() && roll.seats(seat))
      votes.emplace_back(vote.begins, seat);
  }
  std::ranges::sort(votes);
  LocalTime by_fence = kNever;
  size_t all = 0;
  size_t relays = 0;
  size_t unopposed = 0;
  const size_t half = roll.does_half_hold_fence && roll.relays.size() > 1 ? 1 : 0;
  for (const auto& [begins, seat] : votes) {
    const std::optional<Siding>& siding = voters_.at(seat).ballot.siding;
    ++all;
    relays += std::ranges::binary_search(roll.relays, seat) ? 1 : 0;
    unopposed += !siding || siding->source == self_ ? 1 : 0;
    if (papers_.is_fenced && (5 * all > roll.size() || (2 * relays) + half > roll.relays.size()))
      by_fence = std::min(by_fence, std::max(begins, fenced_since_));
    const bool passes_any_fence =
        5 * all >= 4 * roll.size() && 2 * relays >= roll.relays.size() + half;
    if (passes_any_fence || is_most(unopposed, roll)) return std::min(begins, by_fence);
  }
  return by_fence;
}

void Lease::review_fence(LocalTime now) {
  if (papers_.is_fenced || sided_.empty()) return;
  const auto has_most = [&](const std::optional<Signed<LeaseRoll>>& roll) {
    if (roll && !is_on(roll->body)) return false;
    if (!roll || roll->body.size() == 0) return true;
    const auto counts = [&](const auto& one) {
      return one.second <= now && roll->body.seats(one.first);
    };
    return is_most(std::ranges::count_if(sided_, counts), roll->body);
  };
  papers_.is_fenced = has_most(papers_.roll) && has_most(papers_.previous);
  fenced_since_ = now;
}

void Lease::review_agreement(LocalTime now) {
  if (!papers_.previous) return;
  const bool is_agreed = std::ranges::all_of(papers_.roll->body.sources, [this](const auto& one) {
    const auto vote = sources_.find(one.id());
    return one.id() == self_ || gone_.contains(one.id()) ||
           (vote != sources_.end() && vote->second.ballot.roll >= papers_.version());
  });
  const std::optional<LocalTime> since = horizon(now);
  // A provisional vote will soon give the true horizon, which may be long before now.
  if (!is_agreed || (!since && is_meeting(now))) return;
  least_horizon_ = since.value_or(now);
  papers_.previous.reset();
}

bool Lease::may_propose(LocalTime now) const {
  const std::vector<NodeId> in_touch = sources_in_touch(now);
  const auto knows_more = [this](NodeId source) {
    return sources_.at(source).ballot.roll > papers_.version();
  };
  if (in_touch.empty() || is_meeting(now) || papers_.previous ||
      std::ranges::any_of(in_touch, knows_more))
    return false;
  // A third source that has been replaced can be left out once it could not win without learning
  // of that.
  return horizon(now) && (!is_apart(now) || papers_.is_fenced || papers_.is_overridden);
}

void Lease::propose(LocalTime now, Signed<LeaseRoll> roll) {
  ensure(roll.body.version > papers_.version() && !papers_.previous, "rolls change one at a time");
  const LocalTime held_since = horizon(now).value();
  std::optional<Signed<LeaseRoll>> previous = papers_.roll;
  if (is_unbound()) {
    // A roll with no seats stands for that time. Only a first source could sign alone by it.
    LeaseRoll before;
    for (const LeaseRoll::Source& source : roll.body.sources) {
      if (std::ranges::count(other_sources(), source.id()) > 0) before.sources.push_back(source);
    }
    previous = {.body = before, .text = encode_body(before)};
  }
  learn(std::move(roll));
  least_horizon_ = held_since;
  papers_.previous = std::move(previous);
}

void Lease::learn(Signed<LeaseRoll> roll) {
  if (!papers_.adopt(std::move(roll))) return;
  sided_.clear();
  // The new roll ends its author's fence, after which the voters need not know of that lease.
  for (const auto& [source, vote] : sources_)
    least_horizon_ = std::max(least_horizon_, vote.begins);
  std::erase_if(voters_, [this](const auto& entry) {
    return calls_.empty() || entry.second.ends < calls_.back().second;
  });
}

std::optional<Briefing> Lease::briefing_for(LocalTime now, Role role,
                                            const LeaseBallot& ballot) const {
  const bool is_source = role == Role::kSource;
  // A voter gets a roll only once every source has it, since it ends the voter's siding.
  const auto& due = papers_.previous && !is_source ? papers_.previous : papers_.roll;
  const std::uint32_t version = due ? due->body.version : 0;
  if (ballot.is_briefed || is_source ? ballot.roll >= version : !is_roll_sure_ && !horizon(now))
    return std::nullopt;
  return Briefing{version > 0 ? due : std::nullopt, papers_.version()};
}

void Lease::amend_own(LocalTime now, NodeId leader, const Call& call, LeaseBallot& ballot) {
  is_roll_sure_ |= papers_.roll && call.roll == papers_.version();
  // This source may have lost the lead before the other had its roll.
  if (papers_.previous && call.roll == papers_.version() &&
      papers_.roll->body.sources.size() == 2) {
    least_horizon_ = now;
    papers_.previous.reset();
  }
  // A source's vote counts only beside those of all the others, so its votes for them do not
  // matter. But they count on it without asking a leader that is not on the roll.
  const bool is_sponsor =
      papers_.roll && !listed_others().empty() && !papers_.roll->body.lists(leader);
  ballot.begins_in =
      time_until(now, is_sponsor ? std::max(used_at_, now + ballot.begins_in) : used_at_);
  ballot.is_standby = is_standby_;
}

bool Lease::has_sidings() const {
  return papers_.is_fenced || std::ranges::any_of(voters_, [this](const auto& entry) {
           const std::optional<Siding>& siding = entry.second.ballot.siding;
           return siding && siding->roll >= papers_.version();
         });
}

LocalTime Lease::held_until(LocalTime now) const {
  for (const auto& [call, made_at] : std::views::reverse(calls_)) {
    if (held_from(now, made_at) <= now) return made_at + kLeaseTerm;
  }
  return inherited_until_;
}

}  // namespace lockstep
