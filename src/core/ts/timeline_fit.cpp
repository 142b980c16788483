#include "core/ts/timeline_fit.h"

#include <algorithm>

#include "core/base/invariant.h"

namespace lockstep::ts {
namespace {

/// Longer than a group of pictures, over which an encoder's delay tends to repeat.
constexpr Duration kFitWindow = 4s;
constexpr size_t kMostSamplesInWindow = 1024;
constexpr Duration kRiseTime = 1s;
/// Of the way, at one frame. Another source's line may begin to rise a frame later.
constexpr double kLargestRise = 0.05;
constexpr int kSamplesToSettle = 8;
constexpr int kMisfitMemory = 64;
/// Arrivals that keep pace this long, this far behind the line, show a new delay.
constexpr Duration kSteadyTime = 250ms;
constexpr Duration kStep = 5ms;
constexpr Duration kNoticedStep = 16ms;
/// How well they must keep it. Doubt costs more frames the further behind they are.
constexpr Duration kLeastSpread = 2ms;
constexpr Duration kMostSpread = 20ms;
/// Jitter only adds, so a level that sinks by more is a backlog that drains slowly.
constexpr Duration kMostFall = 4ms;
constexpr int kSpreadOneIn = 40;
constexpr int kMostRises = 4;
constexpr int kLeastRests = 3;
constexpr Duration kShortestStop = 200ms;
/// A backlog that has been draining may only be pausing, for as long as it has gained.
constexpr Duration kLongestDrainPause = 1500ms;

}  // namespace

Duration TimelineFit::add(LocalTime arrived, Ticks stamp) {
  if (samples_ > 0) ticks_ += ticks_between(last_stamp_, stamp);
  seconds_ += std::chrono::seconds{ticks_ / kTicksPerSecond};
  ticks_ %= kTicksPerSecond;
  const Duration stream_time = seconds_ + to_duration(ticks_);
  const Sample sample{arrived, arrived.time_since_epoch() - stream_time};

  if (samples_ == 0) {
    offset_ = sample.offset;
    level_ = {sample, sample.offset};
    last_ = sample;
  }
  samples_ = std::min(samples_ + 1, kMisfitMemory);
  // Capped, so that one long hiccup, which hits both timelines alike, cannot hide which fits.
  const Duration miss = std::min(std::chrono::abs(sample.offset - offset_), kMostJitter);
  misfit_ += (miss - misfit_) / samples_;

  peak_ = behind_since_ == kNever ? sample.offset : std::max(peak_, sample.offset);
  has_stepped_ = false;
  follow_level(sample);
  follow_earliest(sample);
  ENSURE_IN_TESTS(std::ranges::is_sorted(earliest_, {}, &Sample::offset),
                  "the window's least delay comes first");
  last_stamp_ = stamp;
  last_ = sample;
  return stream_time;
}

std::optional<LocalTime> TimelineFit::predict(Ticks stamp) const {
  const Ticks step = ticks_between(last_stamp_, stamp);
  if (samples_ == 0 || step <= 0) return std::nullopt;
  return at(seconds_ + to_duration(ticks_ + step));
}

bool TimelineFit::settled() const { return samples_ >= kSamplesToSettle; }

LocalTime TimelineFit::level_counts_at() const {
  const Duration gained = std::clamp<Duration>(peak_ - level_.first.offset, 0s, kLongestDrainPause);
  return level_.first.arrived + kSteadyTime + gained;
}

std::optional<LocalTime> TimelineFit::moves_at(Duration stream_time) const {
  const bool is_on_level =
      stream_time >= level_.first.arrived.time_since_epoch() - level_.first.offset;
  const Duration harmless = level_.follows_stop ? kStep : kMostJitter;
  if (is_astray_ || !is_on_level || level_.least <= offset_ + harmless) return std::nullopt;
  return level_counts_at();
}

void TimelineFit::follow_level(Sample sample) {
  const Duration behind = level_.first.offset - offset_;
  const Duration spread = std::clamp(behind / kSpreadOneIn, kLeastSpread, kMostSpread);
  const Duration rise = sample.offset - level_.first.offset;
  // A lump comes down to the level and ends there. A backlog that has paused passes through it.
  const bool is_falling = sample.offset < last_.offset - std::max(spread / 10, kLeastSpread / 2);
  const bool rests = last_.offset <= level_.first.offset + spread && !is_falling;
  level_.rests += rests ? 1 : 0;
  level_.rises = rise <= spread ? 0 : level_.rises + (is_falling ? 0 : 1);
  if (rise < -std::min(spread, kMostFall) ||
      (rise > spread && (behind <= kMostJitter || level_.rises > kMostRises))) {
    level_ = {sample, sample.offset, sample.arrived > last_.arrived + kShortestStop};
    return;
  }
  level_.least = std::min(level_.least, sample.offset);
  if (!rests || level_.rests < kLeastRests || last_.arrived < level_counts_at() ||
      level_.least - offset_ <= kStep)
    return;
  has_stepped_ = !is_astray_ && level_.least - offset_ > kNoticedStep;
  offset_ = level_.least;
  earliest_ = {{sample.arrived, offset_}};
  behind_since_ = kNever;
}

void TimelineFit::follow_earliest(Sample sample) {
  while (!earliest_.empty() && earliest_.back().offset >= sample.offset) earliest_.pop_back();
  earliest_.push_back(sample);
  while (earliest_.front().arrived < sample.arrived - kFitWindow ||
         earliest_.size() > kMostSamplesInWindow) {
    earliest_.pop_front();
  }
  const Duration least = earliest_.front().offset;
  offset_ = std::min(offset_, least);
  const bool is_behind = sample.offset > offset_ + kMostJitter;
  behind_since_ = is_behind ? std::min(behind_since_, sample.arrived) : kNever;

  // While a backlog drains, the least delay is always among the newest.
  const Sample& recent =
      *std::ranges::lower_bound(earliest_, sample.arrived - (kFitWindow / 2), {}, &Sample::arrived);
  const bool is_near = least <= offset_ + kMostJitter;
  const bool may_drain = is_near ? earliest_.front().arrived > sample.arrived - kSteadyTime
                                 : &recent == &earliest_.front();
  const bool has_lasted = behind_since_ < sample.arrived - kFitWindow;
  const bool goes_astray = has_lasted && recent.offset > least + kMostJitter;
  has_stepped_ |= goes_astray && !is_astray_;
  is_astray_ = is_behind && (is_astray_ || goes_astray);
  if (may_drain || (!is_near && !has_lasted)) return;
  const double share = to_seconds(sample.arrived - last_.arrived) / to_seconds(kRiseTime);
  offset_ += from_seconds(to_seconds(least - offset_) * std::clamp(share, 0.0, kLargestRise));
}

}  // namespace lockstep::ts
