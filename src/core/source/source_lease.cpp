#include "core/source/source_lease.h"

#include "core/source/source.h"

namespace lockstep {
namespace {

/// A successor has the lease by then, if it is going to.
constexpr Duration kStalledAfter = 2s;
/// Votes for earlier calls may have been on their way as a split began.
constexpr Duration kLongestFlight = 200ms;

}  // namespace

void Gate::resign() {
  lease_.resign();
  may_coast_ = succeeds_level_ = is_past_horizon_ = is_stalled_ = false;
  shut_at_ = kNever;
  review_override();
}

void Gate::review_override() {
  if (std::exchange(was_overridden_, is_overridden()) && !is_overridden())
    events_.report({Severity::kInfo, "lease", "the sources have met, which ends `take-lease`"});
}

std::optional<LocalTime> Gate::note_answer(LocalTime now, std::optional<LocalTime> horizon) {
  shut_at_ = horizon ? kNever : std::min(shut_at_, now);
  is_past_horizon_ &= horizon.has_value();
  if (horizon && std::exchange(is_stalled_, false))
    events_.report({Severity::kInfo, "lease", "this source holds the lease again"});
  return horizon;
}

std::optional<LocalTime> Gate::horizon(LocalTime now) {
  // A level source may be coasting on the larger side of a split, whatever is left of our term.
  const bool needs_fresh_votes = may_coast_ && lease_.is_apart(now);
  const LocalTime renewed_since =
      needs_fresh_votes ? lease_.in_touch_at() + kLongestFlight : kLongAgo;
  // The old leader of a level pair goes by that rule too, so its term covers only what it may sign
  // by coasting. To wait that out would cost frames and prevent nothing.
  if (succeeds_level_ && lease_.is_elected(now, renewed_since)) return note_answer(now, kLongAgo);
  return note_answer(now, lease_.horizon(now, renewed_since));
}

Gate::Verdict Gate::judge(LocalTime now, LocalTime arrival, bool is_next) {
  if (is_next && may_coast_) {
    note_answer(now, kLongAgo);
    return Verdict::kSign;
  }
  const std::optional<LocalTime> since = horizon(now);
  if (!since) return Verdict::kWait;
  may_coast_ = false;
  is_past_horizon_ |= arrival >= *since;
  return is_past_horizon_ ? Verdict::kSign : Verdict::kSkip;
}

bool Gate::review(LocalTime now) {
  if (const LocalTime word_at = lease_.in_touch_at(); word_at > word_taken_at_ && word_at <= now) {
    word_taken_at_ = word_at;
    may_coast_ = lease_.are_others_level();
  }
  if (succeeds_level_ && lease_.horizon(now)) {
    succeeds_level_ = false;
    is_past_horizon_ = true;
  }
  review_override();
  if (is_stalled_ || now < shut_at_ + kStalledAfter) return false;
  is_stalled_ = true;
  may_coast_ = succeeds_level_ = false;
  events_.report({Severity::kError, "no_lease", std::string(kLacksLease)});
  return true;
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
    beacon.leave = Leave::kCoasting;
  }
}

bool Source::override_lease(LocalTime now) {
  const bool hears_leader = context_.feed.has_epoch() && !is_own_epoch() &&
                            now < context_.feed.beacon_rose_at() + kLongestAnswer;
  return !hears_leader && gate_.override_lease(now);
}

bool Source::is_leader_long_gone(LocalTime now) const {
  return context_.feed.has_epoch() && clock_.locked(now) &&
         clock_.to_feed(now) > context_.feed.beacon().time + (2 * kLeaseTerm);
}

void Source::outbid(const SignedEpoch& other) {
  epoch_floor_ = std::max(epoch_floor_, other.epoch());
  hear_numbers(other);
  must_move_above_ = true;
  is_rival_better_ = false;
}

void Source::review_lease(LocalTime now) {
  if (!gate_.review(now) || publisher_.is_waiting()) return;
  legacy_ = {.beacon = context_.feed.beacon(),
             .is_own = publisher_.newest().epoch > legacy_.beacon.epoch || legacy_.is_own,
             .has_times = true,
             .taken_at = now,
             .listens_since = awake_since_};
  slate_.drop();
  publisher_.wait_at(reached_by(placement_, legacy_.beacon));
  // Part of that frame has gone out, and the rest never will.
  if (publisher_.has_open_frame()) move_just_above(now, "it lacks the lease", Severity::kInfo);
}

}  // namespace lockstep
