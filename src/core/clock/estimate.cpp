#include "core/clock/estimate.h"

#include <fmt/format.h>

#include "core/base/ensure.h"

namespace lockstep {
namespace {

/// In seconds a second.
constexpr double kSlowestSlew = 1e-3;
/// How far an oscillator's rate typically moves in the minutes of a holdover.
constexpr double kWander = 2e-6;
/// How far it can move when the machine warms up, which only a peer could show.
constexpr double kFaultyDrift = 250e-6;
/// After a step back, playout waits for feed time to catch up, but no longer than this.
constexpr Duration kLongestCatchUp = 250ms;
/// Two refutations within this time show an oscillator that no line can follow.
constexpr Duration kSteadyAfter = 10s;
/// While any peer answers, the mapping is checked more often than this.
constexpr Duration kCheckedEvery = 2s;

Duration drifted(double drift, Duration span) {
  return from_seconds(drift * std::max(0.0, to_seconds(span)));
}

Measurement aged(Measurement known, LocalTime now) {
  const Duration age = now - known.mapping.at;
  known.mapping = known.mapping.moved_to(now);
  known.error = std::min(known.error + drifted(known.drift + kWander, age), kUnknownError);
  known.guaranteed_error += drifted(known.drift + kWorstDrift, age);
  return known;
}

}  // namespace

// A step forward makes frames overdue. A short wait has them skipped rather than played late.
Duration wait_after_step(Duration ahead) {
  return std::clamp(-ahead, kUnlockBeyond, kLongestCatchUp);
}

Event step_event(Duration ahead, std::string_view by) {
  return {Severity::kWarning,
          "clock_step",
          fmt::format("the clock was {:.1f} ms {} according to {}, and has been set right",
                      std::abs(to_ms(ahead)), ahead < Duration{} ? "ahead" : "behind", by),
          {{"step_ms", to_ms(ahead)}}};
}

void Estimate::go_on_from(const Estimate& other, Duration ahead) {
  EventSink* events = events_;
  *this = other;
  events_ = events;
  leads_ = false;
  last_.mapping.offset += ahead;
  if (last_sure_) last_sure_->mapping.offset += ahead;
  output_.shift(ahead);
}

Measurement Estimate::known(LocalTime now) const { return aged(last_, now); }

std::optional<Measurement> Estimate::last_sure(LocalTime now) const {
  return last_sure_ ? std::optional(aged(*last_sure_, now)) : std::nullopt;
}

Duration Estimate::error_of_target(LocalTime at) const {
  return known(at).error + drifted(kFaultyDrift, at - checked_at_);
}

Duration Estimate::error(LocalTime now) const {
  return error_of_target(now) + abs(last_.mapping.feed_time(now) - output_.to_feed(now));
}

bool Estimate::locked(LocalTime at) const {
  return is_locked_ && at >= plays_from_ && error_of_target(at) <= kUnlockBeyond;
}

bool Estimate::weigh(LocalTime now, const Measurement& measured, std::string_view by) {
  check(now, measured);
  const Measurement own = known(now);
  const Duration gap = abs(measured.mapping.offset_at(now) - own.mapping.offset);
  // The errors of poor measurements have long tails.
  const Duration margin = own.error + (measured.error > kLockWithin ? measured.error : Duration{});
  // A source that leads by its encoder's time is not locked yet, but frames already go by it.
  const bool is_in_use = is_locked_ || leads_;
  const bool is_wrong = gap > measured.error + (is_in_use ? margin : Duration{});
  const bool is_surer = measured.error < (is_locked_ ? own.error : error_of_target(now)) &&
                        (measured.error <= kLockWithin || !is_in_use);
  if (has_mapping_ && !is_wrong && !is_surer) return false;
  Measurement taken = measured;
  // An oscillator that has been right keeps its rate, unless a better one has been measured.
  if (has_mapping_ && !is_wrong && own.drift < measured.drift) {
    std::tie(taken.mapping.rate, taken.drift) = std::pair(own.mapping.rate, own.drift);
  }
  take(now, taken, by);
  return true;
}

bool Estimate::weigh_solution(LocalTime now, const Measurement& measured) {
  constexpr std::string_view kBy = "the source's solution";
  if (!is_locked_) return weigh(now, measured, kBy);
  // Links that are all poor may share one queue, so a poor solution proves nothing.
  check(now, measured);
  if (measured.error > kLockWithin) return false;
  const Duration gap = abs(measured.mapping.feed_time(now) - output_.to_feed(now));
  if (leads_ && encoder_agrees_ && gap > kLargestSlew) return false;
  take(now, measured, kBy);
  return true;
}

void Estimate::check(LocalTime now, const Measurement& measured) {
  review(now);
  const Measurement own = known(now);
  const Duration gap = abs(measured.mapping.offset_at(now) - own.mapping.offset);
  if (is_locked_ && gap <= measured.error + own.error) checked_at_ = now;
}

void Estimate::take(LocalTime now, const Measurement& measured, std::string_view by) {
  ensure(measured.error >= Duration{} && measured.drift >= 0, "a measurement states its error");
  review(now);
  const Duration gap = measured.mapping.feed_time(now) - output_.to_feed(now);
  const bool is_in_use = has_mapping_ && (is_locked_ || leads_);
  // A leader would sign wrong times for as long as it took to slew its oscillator's jump away.
  const Duration largest_slew = last_.error < kUnknownError ? kLargestSlew : kLockWithin;
  if (now < steady_from_ && std::abs(measured.mapping.rate) > kLargestRate / 2)
    steady_from_ = now + kSteadyAfter;
  last_ = measured;
  last_.drift = std::min(measured.drift, Measurement{}.drift);
  if (last_.error <= kLockWithin) last_sure_ = last_;
  checked_at_ = measured.mapping.at;
  has_mapping_ = true;
  if (is_in_use && abs(gap) <= largest_slew) {
    // Within its error the mapping may be as wrong as the clock, and the next one may lead back.
    const double urgent = abs(gap) > measured.error && !leads_ ? to_seconds(abs(gap)) / 2 : 0;
    output_.slew_to(now, measured.mapping, std::max(kSlowestSlew, urgent));
  } else {
    output_.step_to(measured.mapping);
    encoder_agrees_ = false;
    if (is_in_use) plays_from_ = now + wait_after_step(gap);
    if (is_locked_) events_->report(step_event(gap, by));
  }
  review(now, by);
  ensure(!is_locked_ || measured.error <= kUnlockBeyond, "a locked clock rests on a small error");
}

void Estimate::review(LocalTime now, std::string_view by) {
  const Duration error = error_of_target(now);
  if (error > kUnlockBeyond) {
    const bool is_heard = now - checked_at_ < kCheckedEvery;
    unlock(is_heard || known(now).error > kUnlockBeyond
               ? "it has not been measured well for so long that it may have drifted"
               : "no peer can be measured, because this host is cut off or was not running");
  } else if (error <= kLockWithin && now >= steady_from_ && !std::exchange(is_locked_, true)) {
    plays_from_ = std::max(plays_from_, now + (error > Duration{} ? kUnlockBeyond : Duration{}));
    events_->report(
        {Severity::kInfo, "clock_locked", fmt::format("the clock has locked to {}", by)});
  }
}

void Estimate::doubt(std::string_view cause) {
  last_ = {.mapping = last_.mapping};
  last_sure_.reset();
  encoder_agrees_ = false;
  unlock(cause);
}

void Estimate::forget(std::string_view cause) {
  doubt(cause);
  has_mapping_ = leads_ = false;
}

void Estimate::unlock(std::string_view cause) {
  if (!std::exchange(is_locked_, false)) return;
  events_->report({Severity::kWarning,
                   "clock_unlocked",
                   fmt::format("the clock is no longer locked: {}", cause),
                   {{"cause", std::string(cause)}}});
}

void Estimate::refute(LocalTime now) {
  doubt("this machine's oscillator has jumped, as when it is paused or moved");
  if (now - std::exchange(refuted_at_, now) <= kSteadyAfter) hold_unsteady(now);
}

void Estimate::hold_unsteady(LocalTime now) {
  doubt("this machine's oscillator runs fast or slow");
  if (now < std::exchange(steady_from_, now + kSteadyAfter)) return;
  events_->report({Severity::kError, "clock_unsteady",
                   "this machine's oscillator keeps jumping, or runs fast or slow, so nothing is "
                   "played until it has been steady for 10 s; check the kernel's clock source"});
}

}  // namespace lockstep
