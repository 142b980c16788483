#include "core/clock/steering.h"

#include <fmt/format.h>

namespace lockstep {
namespace {

/// Beyond this the skew promise is already broken, and slewing would only prolong that.
constexpr Duration kLargestSlew = 12ms;
/// How much a node may have drifted before it stops claiming the skew promise.
constexpr Duration kDriftAllowance = 5ms;
/// How far an oscillator's rate moves in the minutes of a holdover, typically and at the worst.
constexpr double kWander = 2e-6;
constexpr double kWorstWander = 15e-6;
/// Of a rate taken from neighbours, before it has been solved.
constexpr double kUnsolvedDrift = 100e-6;
/// Without a master, following smaller differences would only add noise.
constexpr Duration kDeadBand = 1ms;
constexpr Duration kErrorOnJoining = 3ms;
constexpr Duration kWaitForSecondVote = 300ms;
constexpr Duration kHoldoverAfter = 6s;
/// After a step back, playout waits for feed time to catch up, but no longer than this.
constexpr Duration kLongestCatchUp = 250ms;
/// A step forward makes frames overdue. A short wait has them skipped rather than played late.
constexpr Duration kOverdue = 8ms;

}  // namespace

void Steering::found(LocalTime now, const Line& mapping) {
  output_.step_to(mapping);
  has_mapping_ = true;
  locked_from_ = now;
  confirm(now, {.drift = kWander});
}

void Steering::set_leading(LocalTime now, bool leading) {
  if (leading == leading_ || (leading && !has_mapping_)) return;
  const bool locked_before = locked(now);
  leading_ = leading;
  leads_on_a_guess_ = leading && !locked_before;
  if (leading) locked_from_ = std::min(locked_from_, now);
  if (locked_from_ != kNever && now >= locked_until_)
    confirm(now, {kDeadBand, kDeadBand, kUnsolvedDrift});
}

void Steering::forget_mapping() {
  unlock("the source has started a new timeline");
  has_mapping_ = leading_ = false;
}

void Steering::unlock(std::string_view cause) {
  if (locked_from_ != kNever) {
    events_.report({Severity::kWarning,
                    "clock_unlocked",
                    fmt::format("the clock is no longer locked: {}", cause),
                    {{"cause", std::string(cause)}}});
  }
  locked_from_ = kNever;
  locked_until_ = fresh_until_ = kLongAgo;
  voting_since_.reset();
  holdover_ = false;
}

void Steering::apply(LocalTime now, const Solution::Settled& solution, Duration fresh_for) {
  steer(now, solution.mapping, "the source's solution");
  confirm(now, {solution.estimated_error, solution.guaranteed_error,
                kWander + (3 * solution.rate_noise)});
  fresh_until_ = now + fresh_for;
  leads_on_a_guess_ = false;
}

void Steering::consult(LocalTime now, const std::vector<Vote>& votes) {
  if (locked_from_ == kNever) {
    join(now, votes);
    return;
  }
  // No one neighbour can move a locked node, and none at all a source that is sure of itself.
  if (leading_ && !leads_on_a_guess_) return;
  const auto agreement = sure_consensus(votes);
  if (agreement && agreement->voters > 1 &&
      abs(agreement->mapping.offset - output_.target().offset_at(now)) > kDeadBand) {
    steer(now, agreement->mapping, "its neighbours");
  }
}

void Steering::join(LocalTime now, const std::vector<Vote>& votes) {
  if (votes.empty()) return;
  if (!voting_since_) voting_since_ = now;
  const bool waited = now - *voting_since_ >= kWaitForSecondVote;
  const auto agreement = sure_consensus(votes);
  if (agreement && (agreement->voters > 1 || (agreement->includes_server && waited))) {
    steer(now, agreement->mapping, "its neighbours");
    confirm(now, {kErrorOnJoining, agreement->guaranteed_error, kUnsolvedDrift});
  } else if (const auto rough = rough_consensus(votes)) {
    output_.step_to(*rough);
    has_mapping_ = true;
  }
}

void Steering::steer(LocalTime now, const Line& mapping, std::string_view by) {
  const Duration gap = mapping.feed_time(now) - output_.to_feed(now);
  if (locked_from_ == kNever) {
    output_.step_to(mapping);
    has_mapping_ = true;
    locked_from_ = now + kOverdue;
    events_.report(
        {Severity::kInfo, "clock_locked", fmt::format("the clock has locked to {}", by)});
  } else if (abs(gap) <= kLargestSlew) {
    output_.slew_to(now, mapping);
  } else {
    output_.step_to(mapping);
    locked_from_ = now + std::clamp(-gap, kOverdue, kLongestCatchUp);
    events_.report(
        {Severity::kWarning,
         "clock_step",
         fmt::format("the clock was {:.1f} ms {} according to {}, and has been set right",
                     std::abs(to_ms(gap)), gap < 0ns ? "ahead" : "behind", by),
         {{"step_ms", to_ms(gap)}}});
  }
}

void Steering::confirm(LocalTime now, Quality quality) {
  quality_ = quality;
  confirmed_at_ = now;
  locked_until_ = now + from_seconds(to_seconds(kDriftAllowance) / quality.drift);
}

void Steering::review(LocalTime now) {
  if (locked_from_ == kNever) return;
  if (!leading_ && now >= locked_until_) {
    unlock("it has been without a solution for so long that it may have drifted");
  }
  const bool holdover =
      !leading_ && locked(now) && now > std::max(fresh_until_, confirmed_at_) + kHoldoverAfter;
  if (std::exchange(holdover_, holdover) == holdover) return;
  if (holdover) {
    events_.report({Severity::kWarning, "clock_holdover",
                    fmt::format("no clock solutions are arriving from the source; the clock can "
                                "hold over for another {:.0f} s",
                                to_seconds(locked_until_ - now))});
  } else {
    events_.report({Severity::kInfo, "clock_solved", "clock solutions are arriving again"});
  }
}

ClockStanding Steering::standing(LocalTime now) const {
  if (!locked(now)) return ClockStanding::kRough;
  return now < fresh_until_ ? ClockStanding::kSolved : ClockStanding::kLocked;
}

ClockStatus Steering::status(LocalTime now) const {
  ClockStatus status{.locked = locked(now), .holdover = holdover_};
  if (!status.locked) return status;
  const double age = leading_ ? 0 : to_seconds(now - confirmed_at_);
  const Duration slewing = abs(output_.target().feed_time(now) - output_.to_feed(now));
  status.estimated_error = quality_.estimated_error + slewing + from_seconds(age * quality_.drift);
  status.guaranteed_error =
      quality_.guaranteed_error + slewing + from_seconds(age * (quality_.drift + kWorstWander));
  status.estimated_error = std::min(status.estimated_error, status.guaranteed_error);
  // The mapping's rate is what feed time gains on the oscillator.
  status.rate_ppm = static_cast<float>(-output_.target().rate * 1e6);
  return status;
}

}  // namespace lockstep
