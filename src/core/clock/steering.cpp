#include "core/clock/steering.h"

#include <fmt/format.h>

namespace lockstep {
namespace {

/// Beyond this the skew promise is already broken, and slewing would only prolong that.
constexpr Duration kLargestSlew = 12ms;
/// In seconds a second.
constexpr double kSlowestSlew = 1e-3;
/// How much a node may have drifted before it stops claiming the skew promise.
constexpr Duration kDriftAllowance = 5ms;
/// How far an oscillator's rate typically moves in the minutes of a holdover.
constexpr double kWander = 2e-6;
/// Of a rate taken from neighbours, before it has been solved.
constexpr double kUnsolvedDrift = 100e-6;
/// Without a master, following smaller differences would only add noise.
constexpr Duration kDeadBand = 1ms;
constexpr Duration kWaitForSecondVote = 300ms;
constexpr Duration kHoldoverAfter = 6s;
/// After a step back, playout waits for feed time to catch up, but no longer than this.
constexpr Duration kLongestCatchUp = 250ms;
/// A step forward makes frames overdue. A short wait has them skipped rather than played late.
constexpr Duration kOverdue = 8ms;

}  // namespace

void Steering::found(LocalTime now, const Line& mapping) {
  output_.step_to(mapping);
  state_ = State::kLocked;
  plays_from_ = now;
  confirm(now, {});
}

void Steering::set_leading(LocalTime now, bool leading) {
  if (leading == (role_ != Lead::kFollows) || !has_mapping()) return;
  role_ = Lead::kFollows;
  if (leading) {
    role_ = state_ == State::kRough ? Lead::kLeadsOnAGuess : Lead::kLeads;
    state_ = State::kLocked;
    plays_from_ = now;
  }
  checked_at_ = now;
  if (now >= holds_until_) confirm(now, quality_);
}

void Steering::guess(LocalTime now, FeedTime reading) {
  if (state_ != State::kRough) return;
  output_.step_to(
      {now, reading.time_since_epoch() - now.time_since_epoch(), output_.target().rate});
}

void Steering::forget_mapping() {
  fall_to(State::kUnmapped, "the source has started a new timeline");
  role_ = Lead::kFollows;
}

void Steering::unlock(std::string_view cause) { fall_to(std::min(state_, State::kRough), cause); }

void Steering::fall_to(State state, std::string_view cause) {
  if (std::exchange(state_, state) == State::kLocked) {
    events_.report({Severity::kWarning,
                    "clock_unlocked",
                    fmt::format("the clock is no longer locked: {}", cause),
                    {{"cause", std::string(cause)}}});
  }
  if (state != State::kUnchecked) holds_until_ = kLongAgo;
  fresh_until_ = kLongAgo;
  voting_since_.reset();
  holdover_ = false;
}

void Steering::apply(LocalTime now, const Solution::Settled& solution, Duration fresh_for) {
  steer(now, solution.mapping, solution.estimated_error, "the source's solution");
  confirm(now, {solution.estimated_error, solution.guaranteed_error, 3 * solution.rate_noise});
  fresh_until_ = now + fresh_for;
  if (role_ == Lead::kLeadsOnAGuess) role_ = Lead::kLeads;
}

void Steering::consult(LocalTime now, const std::vector<Vote>& votes,
                       std::optional<Bracket::Fix> fix) {
  // Even on a guess a leader waits for its own solution, since each move of its clock moves every
  // frame, and the first agreement of neighbours in heavy jitter can be 10 ms off.
  if (votes.empty() || (state_ == State::kLocked && role_ != Lead::kFollows)) return;
  auto agreement = sure_consensus(votes);
  if (state_ == State::kLocked) {
    const Duration own = output_.target().offset_at(now);
    if (std::ranges::any_of(votes, [&](const Vote& vote) { return vote.supports(own); })) {
      checked_at_ = now;
    }
    // No one neighbour can move a locked node.
    if (agreement && agreement->voters > 1 &&
        abs(agreement->mapping.offset - own) > kDeadBand + agreement->noise) {
      steer(now, agreement->mapping, 0ns, "its neighbours");
    }
    return;
  }

  // Nor can one lock it, unless the node has its whole feed from that one.
  if (!voting_since_) voting_since_ = now;
  const bool waited = now - *voting_since_ >= kWaitForSecondVote;
  if (agreement && agreement->voters == 1 && !(agreement->includes_parent && waited))
    agreement.reset();
  if (fix && waited && !(agreement && agreement->voters > 1)) agreement = agreement_on(*fix, votes);
  if (agreement) {
    steer(now, agreement->mapping, 0ns, "its neighbours");
    confirm(now, {3 * (kDeadBand + agreement->noise), agreement->guaranteed_error, kUnsolvedDrift});
  } else if (state_ != State::kUnchecked) {
    output_.step_to(*rough_consensus(votes));
    state_ = State::kRough;
    const Duration bound = guaranteed_error_of(output_.target().offset, votes);
    quality_ = {bound, bound, kUnsolvedDrift};
  }
}

void Steering::steer(LocalTime now, const Line& mapping, Duration doubt, std::string_view by) {
  const Duration gap = mapping.feed_time(now) - output_.to_feed(now);
  if (std::exchange(state_, State::kLocked) != State::kLocked) {
    output_.step_to(mapping);
    plays_from_ = now + kOverdue;
    events_.report(
        {Severity::kInfo, "clock_locked", fmt::format("the clock has locked to {}", by)});
  } else if (abs(gap) <= doubt) {
    // The mapping may be as wrong as the clock, and the next one may lead back.
    output_.slew_to(now, mapping, kSlowestSlew);
  } else if (abs(gap) <= kLargestSlew) {
    output_.slew_to(now, mapping, std::max(kSlowestSlew, to_seconds(abs(gap)) / 2));
  } else {
    output_.step_to(mapping);
    plays_from_ = now + std::clamp(-gap, kOverdue, kLongestCatchUp);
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
  confirmed_at_ = checked_at_ = now;
  holds_until_ = now + from_seconds(to_seconds(kDriftAllowance) / (kWander + quality.drift));
}

void Steering::review(LocalTime now) {
  if (state_ < State::kUnchecked || role_ != Lead::kFollows) return;
  if (now >= holds_until_) {
    unlock("it has been without a solution for so long that it may have drifted");
  } else if (state_ == State::kLocked && now >= checked_at_ + kUncheckedFor) {
    fall_to(State::kUnchecked,
            "no peer can be measured, because this host is cut off or its line is full both ways");
  }
  const bool holdover =
      state_ == State::kLocked && now > std::max(fresh_until_, confirmed_at_) + kHoldoverAfter;
  if (std::exchange(holdover_, holdover) == holdover) return;
  if (holdover) {
    events_.report({Severity::kWarning, "clock_holdover",
                    "the clock is going by its oscillator and its neighbours: the source cannot be "
                    "reached, or this host's line is full both ways"});
  } else {
    events_.report({Severity::kInfo, "clock_solved", "clock solutions are arriving again"});
  }
}

ClockStanding Steering::standing(LocalTime now) const {
  if (state_ < State::kUnchecked || role_ == Lead::kLeadsOnAGuess) return ClockStanding::kRough;
  return now < fresh_until_ ? ClockStanding::kSolved : ClockStanding::kLocked;
}

ClockStatus Steering::status(LocalTime now) const {
  ClockStatus status{.locked = locked(now), .holdover = holdover_};
  if (state_ < State::kUnchecked) return status;
  const double age = role_ == Lead::kFollows ? to_seconds(now - confirmed_at_) : 0;
  const Duration since = abs(output_.target().feed_time(now) - output_.to_feed(now)) +
                         from_seconds(age * (quality_.drift + kWorstDrift));
  status.guaranteed_error = quality_.guaranteed_error + since;
  status.estimated_error = std::min(quality_.estimated_error + since, status.guaranteed_error);
  // The mapping's rate is what feed time gains on the oscillator.
  status.rate_ppm = static_cast<float>(-output_.target().rate * 1e6);
  return status;
}

}  // namespace lockstep
