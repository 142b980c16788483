#include "core/source/source_lease.h"

#include "core/source/source.h"

namespace lockstep {
namespace {

/// A successor has the lease by then, if it is going to.
constexpr Duration kStalledAfter = 2s;
/// From the last ballot that a leader has, until the standby hears its last call.
constexpr Duration kLongestFlight = 300ms;

}  // namespace

void Gate::resign() {
  lease_.resign();
  succeeds_level_ = is_past_horizon_ = is_stalled_ = false;
  shut_at_ = kNever;
  stands_in_until_ = kLongAgo;
  review_override();
}

void Gate::review_override() {
  if (std::exchange(was_overridden_, is_overridden()) && !is_overridden())
    events_.report({Severity::kInfo, "lease",
                    "the sources have met, or the other is gone, which ends `take-lease`"});
}

std::optional<LocalTime> Gate::note_answer(LocalTime now, std::optional<LocalTime> horizon) {
  shut_at_ = horizon ? kNever : std::min(shut_at_, now);
  is_past_horizon_ &= horizon.has_value();
  if (horizon && std::exchange(is_stalled_, false))
    events_.report({Severity::kInfo, "lease", "this source holds the lease again"});
  return horizon;
}

std::optional<LocalTime> Gate::horizon(LocalTime now) {
  return note_answer(now, lease_.horizon(now));
}

LocalTime Gate::overlap_ends(LocalTime now) const {
  if (succeeds_level_) return lease_.held_from(now);
  if (!lease_.may_others_stand_in()) return succeeded_at_;
  return lease_.in_touch_at() + kLongestFlight + lease_.term() + kStandInBeyondTerm;
}

Gate::Verdict Gate::judge(LocalTime now, LocalTime arrival, std::optional<LocalTime> was_due_at) {
  // What could have been a spare needs no votes, which take a round trip to most of the roll. With
  // nobody on that, no election is coming.
  const bool could_be_spare = now < stands_in_until_ && !was_due_at && lease_.has_voters();
  const std::optional<LocalTime> since = succeeds_level_ && (could_be_spare || is_elected(now))
                                             ? note_answer(now, kLongAgo)
                                             : horizon(now);
  if (!since) return Verdict::kWait;
  if (was_due_at && lease_.is_needed() && *was_due_at < overlap_ends(now)) {
    // A successor has only just called for votes, and the old leader's may yet come.
    if (lease_.is_apart(now)) return lease_.horizon(now) ? Verdict::kSkip : Verdict::kWait;
    if (lease_.in_touch_at() < std::min(arrival, now)) return Verdict::kWait;
  }
  is_past_horizon_ |= arrival >= *since;
  return is_past_horizon_ ? Verdict::kSign : Verdict::kSkip;
}

Gate::Verdict Gate::judge_departure(FrameNumber number, LocalTime told_at) const {
  const std::optional<FrameNumber> spares_until = lease_.spares_until(told_at);
  if (!spares_until) return Verdict::kWait;
  return number < *spares_until ? Verdict::kSkip : Verdict::kSign;
}

bool Gate::review(LocalTime now) {
  // A ballot that comes by a slower way can still move the horizon, and must cost no frame.
  if (const std::optional<LocalTime> since = lease_.horizon(now);
      succeeds_level_ && since && now > *since + kLongestFlight) {
    succeeds_level_ = false;
    succeeded_at_ = *since;
    is_past_horizon_ = true;
  }
  review_override();
  if (is_stalled_ || now < shut_at_ + kStalledAfter) return false;
  is_stalled_ = true;
  succeeds_level_ = false;
  events_.report({Severity::kError, "no_lease", std::string(why_stalled())});
  return true;
}

std::string_view Gate::why_stalled() const {
  return lease_.is_stranger()
             ? "this source signs nothing, since it has yet to meet the feed's other source; if "
               "that is surely not on air, run `lockstep take-lease` here"
             : "this source signs nothing, since it hears neither the other source nor enough "
               "nodes "
               "to hold the lease; if the other source is surely not on air, run `lockstep "
               "take-lease` here";
}

bool Gate::override_lease(LocalTime now) {
  if (lease_.horizon(now) && !is_overridden()) return false;
  lease_.override_votes();
  events_.report({Severity::kWarning, "lease", std::string(kLeaseIsOverridden)});
  return true;
}

void Gate::call_for_votes(LocalTime now, Beacon& beacon) {
  const Call call = lease_.call(now, beacon.epoch, beacon.time);
  beacon.roll = call.roll;
  beacon.is_apart = call.is_apart;
  beacon.term = to_millis16(call.term);
  if (is_shut()) {
    beacon.leave = is_stalled_ ? Leave::kStalled : Leave::kAwaited;
  } else if (lease_.horizon(now)) {
    beacon.leave = lease_.is_fenced() && call.is_apart ? Leave::kFenced : Leave::kGiven;
  } else {
    beacon.leave = Leave::kPending;
  }
}

bool Source::override_lease(LocalTime now) {
  const bool hears_leader = context_.feed.has_epoch() && !is_own_epoch() &&
                            now < context_.feed.beacon_rose_at() + kLongestAnswer;
  return !hears_leader && gate_.override_lease(now);
}

std::optional<FrameNumber> Source::spares_until(LocalTime now) const {
  if (context_.leading || !context_.feed.has_epoch() || stays_cold(standing(now)))
    return std::nullopt;
  return spare_signer_.spares_until();
}

LocalTime Source::may_overlap_until() const {
  if (!context_.feed.has_epoch() || is_own_epoch()) return kLongAgo;
  const Beacon& beacon = context_.feed.beacon();
  if (beacon.leave == Leave::kFenced) return kLongAgo;
  const Duration term = std::clamp<Duration>(beacon.term, kLeaseTerm, kLongestTerm);
  return context_.feed.beacon_rose_at() + term + kStandInBeyondTerm;
}

bool Source::is_leader_long_gone(LocalTime now) const {
  return context_.feed.has_epoch() && clock_.locked(now) &&
         clock_.to_feed(now) > context_.feed.beacon().time + (2 * kLeaseTerm);
}

void Source::outbid(const SignedEpoch& other) {
  epoch_floor_ = std::max(epoch_floor_, other.epoch());
  hear_numbers(other);
  leading().must_move_above = true;
  is_rival_better_ = false;
}

void Source::review_lease(LocalTime now) {
  if (!gate_.review(now) || publisher_.is_waiting()) return;
  PreviousEpoch& previous = leading().previous;
  previous = {.beacon = context_.feed.beacon(),
              .is_own = publisher_.newest().epoch > previous.beacon.epoch || previous.is_own,
              .has_times = true,
              .taken_at = now,
              .listens_since = awake_since_};
  slate_.drop();
  publisher_.wait_at(reached_by(placement_, previous.beacon));
  // Part of that frame has gone out, and the rest never will.
  if (publisher_.has_open_frame()) move_just_above(now, "it lacks the lease", Severity::kInfo);
}

}  // namespace lockstep
