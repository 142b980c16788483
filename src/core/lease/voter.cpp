#include "core/lease/voter.h"

namespace lockstep {
namespace {

/// A voter's oscillator may be faster than the source's.
constexpr Duration kDrift = 2ms;
/// No frame waits for so long.
constexpr Duration kAgesAgo = 1min;
/// A source that is back so soon after it held the lease has cast only provisional votes since.
/// That is half a second, and one beacon more, since the last may not have reached the node that it
/// asks.
constexpr Duration kQuickRestart = 600ms;
/// That span and the error of a clock.
constexpr Duration kProvisionalFor = kQuickRestart + 50ms;
/// Longer than any vote, so that slow answers that come and go cost one write.
constexpr Duration kLongVotesLinger = 2 * kLongestTerm;

}  // namespace

std::chrono::duration<std::int32_t, std::milli> time_until(LocalTime now, LocalTime moment) {
  return std::chrono::ceil<std::chrono::duration<std::int32_t, std::milli>>(
      std::max(moment, now - kAgesAgo) - now);
}

LeaseVoter::LeaseVoter(LeasePapers& papers, Role role, LocalTime now)
    : papers_(papers),
      is_source_(role == Role::kSource),
      promises_{.last_ends = now - kAgesAgo,
                .others_end = now + (is_source_ ? kLongestTerm : kLeaseTerm) + kDrift,
                .held_at = now},
      started_at_(now) {}

void LeaseVoter::note_held(LocalTime now) {
  promises_.held_at = now;
  if (now > std::max(promises_.last_ends, promises_.others_end)) papers_.gives_long_votes = false;
}

void LeaseVoter::note_last_call(const LastCall& last) {
  if (!started_at_) return;
  const Duration term = papers_.gives_long_votes ? kLongestTerm : last.call.term;
  // A source sides before it gives any firm vote across a fence, and only a later roll undoes that.
  const bool has_not_met =
      last.was_fenced && last.call.roll == papers_.version() && !papers_.siding;
  const bool is_timed = last.made_at != kNever;
  LocalTime ended_by = kNever;
  if (last.is_own) {
    const bool was_quick =
        last.had_lease && is_timed && *started_at_ < last.made_at + kQuickRestart;
    if (has_not_met || was_quick) ended_by = kLongAgo;
  } else if (has_not_met && is_timed) {
    ended_by = last.made_at + term;
  }
  promises_.others_end =
      std::clamp(ended_by, *started_at_ - kAgesAgo, *started_at_ + relied_part_of(term)) + kDrift;
}

void LeaseVoter::take(const Briefing& briefing) {
  if (briefing.roll) papers_.adopt(*briefing.roll);
  // Before it lost its disk it may have sided with anybody, so it stays against all.
  if (!std::exchange(papers_.is_briefed, true)) papers_.siding = {NodeId{}, briefing.version};
}

LocalTime LeaseVoter::free_for(NodeId source) const {
  return source == promises_.last_source ? promises_.others_end
                                         : std::max(promises_.last_ends, promises_.others_end);
}

void LeaseVoter::take_side(NodeId source, const Call& call) {
  if (!is_source_) {
    if (call.is_apart && call.roll > 0 && call.roll >= papers_.version() && papers_.is_briefed &&
        !papers_.siding)
      papers_.siding = {source, call.roll};
    return;
  }
  const std::uint32_t roll = std::max(call.roll, papers_.version());
  if ((!call.is_apart && !papers_.is_fenced) || (papers_.siding && papers_.siding->roll >= roll))
    return;
  papers_.siding = {source, roll};
}

LeaseBallot LeaseVoter::vote(LocalTime now, NodeId source, const Call& call, LocalTime heard_at) {
  const LocalTime begins = free_for(source);
  const Duration term = is_source_ ? call.term : kLeaseTerm;
  if (term > kLeaseTerm) long_call_at_ = now;
  // Those that it gave before a restart must have run out too.
  papers_.gives_long_votes =
      now < long_call_at_ + kLongVotesLinger || (papers_.gives_long_votes && now < begins);
  started_at_.reset();
  promises_ = {source, std::max(promises_.last_ends, heard_at + term + kDrift), begins,
               promises_.held_at};
  stored_.gives_long_votes &= papers_.gives_long_votes;
  take_side(source, call);
  const bool shows_siding = papers_.siding && (!is_source_ || papers_.siding == stored_.siding);
  return {.epoch = call.epoch,
          .time = call.time,
          .begins_in = time_until(now, begins),
          .roll = papers_.version(),
          .is_briefed = papers_.is_briefed,
          .siding = shows_siding ? papers_.siding : std::nullopt,
          .is_provisional = is_source_ && (now < promises_.held_at + kProvisionalFor ||
                                           (papers_.is_fenced && !shows_siding)),
          .knows_half = is_source_,
          .is_short = term > kLeaseTerm && !stored_.gives_long_votes};
}

}  // namespace lockstep
