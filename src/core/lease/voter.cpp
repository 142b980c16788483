#include "core/lease/voter.h"

namespace lockstep {
namespace {

/// A voter's oscillator may be faster than the source's.
constexpr Duration kDrift = 2ms;
/// No frame waits for so long.
constexpr Duration kAgesAgo = 1min;

}  // namespace

std::chrono::duration<std::int32_t, std::milli> time_until(LocalTime now, LocalTime moment) {
  return std::chrono::ceil<std::chrono::duration<std::int32_t, std::milli>>(
      std::max(moment, now - kAgesAgo) - now);
}

LeaseVoter::LeaseVoter(LeasePapers& papers, Role role, LocalTime now)
    : papers_(papers),
      is_source_(role == Role::kSource),
      promises_{.last_ends = now - kAgesAgo,
                .others_end = now + (is_source_ ? kLongestTerm : kLeaseTerm) + kDrift},
      started_at_(now) {}

void LeaseVoter::note_last_call(Duration term, LocalTime ended_by) {
  if (!started_at_) return;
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

LeaseBallot LeaseVoter::vote(LocalTime now, NodeId source, const Call& call, LocalTime heard_at) {
  const LocalTime begins = free_for(source);
  const Duration term = is_source_ ? call.term : kLeaseTerm;
  started_at_.reset();
  promises_ = {source, std::max(promises_.last_ends, heard_at + term + kDrift), begins};
  if (call.is_apart && call.roll > 0 && call.roll >= papers_.version() && papers_.is_briefed &&
      !papers_.siding) {
    papers_.siding = {source, call.roll};
  }
  return {.epoch = call.epoch,
          .time = call.time,
          .begins_in = time_until(now, begins),
          .roll = papers_.version(),
          .is_briefed = papers_.is_briefed,
          .siding = papers_.siding};
}

}  // namespace lockstep
