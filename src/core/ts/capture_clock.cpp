#include "core/ts/capture_clock.h"

#include <algorithm>
#include <utility>

#include "core/base/invariant.h"

namespace lockstep::ts {
namespace {

/// Longer than a group of pictures, over which an encoder's delay tends to repeat.
constexpr Duration kWindow = 4s;
constexpr size_t kMostSamplesInWindow = 1024;
constexpr Duration kRiseTime = 1s;
constexpr int kSamplesToSettle = 8;
constexpr int kMisfitMemory = 64;
/// Arrivals that keep time this well, this long, this far behind the mapping show a new delay.
constexpr Duration kSteadySpread = 2ms;
constexpr Duration kSteadyTime = 250ms;
constexpr Duration kStep = 5ms;
/// Between these lengths a pause becomes a stop.
constexpr Duration kLongestPause = 200ms;
constexpr Duration kShortestStop = 300ms;
/// After a stop, stamps that seem to carry on may be a restarted encoder's, by chance. Until a new
/// delay could have shown, smoothing goes no further than is usual for the stream. So much it must,
/// since the stop may be a loss that the other source has not had.
constexpr Duration kLongestRest = 2 * kSteadyTime;
constexpr int kMisfitsInUsual = 3;
constexpr Duration kPerfectFit = 300us;
/// Between these delays smoothing is given up: it would spend its whole allowance and hide nothing.
constexpr Duration kLate = 75ms;
constexpr Duration kHopelesslyLate = 125ms;

/// How much of the way from `from` to `to` has been covered at `at`.
double share_of_way(Duration at, Duration from, Duration to) {
  return std::clamp(to_seconds(at - from) / to_seconds(to - from), 0.0, 1.0);
}

Duration part_of(Duration whole, double share) { return from_seconds(to_seconds(whole) * share); }

}  // namespace

LocalTime TimelineFit::add(LocalTime arrived, Ticks stamp) {
  if (samples_ > 0) ticks_ += ticks_between(last_stamp_, stamp);
  seconds_ += std::chrono::seconds{ticks_ / kTicksPerSecond};
  ticks_ %= kTicksPerSecond;
  const Duration stream_time = seconds_ + to_duration(ticks_);
  const Sample sample{arrived, arrived.time_since_epoch() - stream_time};

  if (samples_ == 0) {
    offset_ = sample.offset;
    steady_since_ = sample;
    last_arrival_ = arrived;
  }
  samples_ = std::min(samples_ + 1, kMisfitMemory);
  // Capped, so that one long hiccup, which hits both timelines alike, cannot hide which fits.
  const Duration miss =
      std::min(std::chrono::abs(sample.offset - offset_), CaptureClock::kMostSmoothing);
  misfit_ += (miss - misfit_) / samples_;

  follow_step(sample);
  follow_earliest(sample, arrived - last_arrival_);
  ENSURE_IN_TESTS(std::ranges::is_sorted(earliest_, {}, &Sample::offset),
                  "the window's least delay comes first");
  last_stamp_ = stamp;
  last_arrival_ = arrived;
  return LocalTime{stream_time + offset_};
}

LocalTime TimelineFit::predict(Ticks stamp) const {
  return LocalTime{seconds_ + to_duration(ticks_ + ticks_between(last_stamp_, stamp)) + offset_};
}

bool TimelineFit::settled() const { return samples_ >= kSamplesToSettle; }

void TimelineFit::follow_earliest(Sample sample, Duration elapsed) {
  while (!earliest_.empty() && earliest_.back().offset >= sample.offset) earliest_.pop_back();
  earliest_.push_back(sample);
  while (earliest_.front().arrived < sample.arrived - kWindow ||
         earliest_.size() > kMostSamplesInWindow) {
    earliest_.pop_front();
  }
  const Duration least = earliest_.front().offset;
  offset_ =
      std::min(least, offset_ + part_of(least - offset_, share_of_way(elapsed, 0s, kRiseTime)));
}

void TimelineFit::follow_step(Sample sample) {
  if (std::chrono::abs(sample.offset - steady_since_.offset) > kSteadySpread)
    steady_since_ = sample;
  if (sample.arrived - steady_since_.arrived < kSteadyTime) return;
  if (std::min(sample.offset, steady_since_.offset) - offset_ > kStep) {
    offset_ = sample.offset;
    earliest_.clear();
  }
}

LocalTime CaptureClock::capture(LocalTime arrived, const Stamps& stamps) {
  if (arrived > rests_until_)
    usual_ = kMisfitsInUsual * (follows_pcr_ || !by_dts_.settled() ? by_pcr_ : by_dts_).misfit();
  const LocalTime on_dts = stamps.dts ? by_dts_.add(arrived, *stamps.dts) : arrived;
  // A datagram leaves when it is full, so its last packet is the one that keeps time.
  const Ticks rest = stamps.rest_of_datagram;
  const LocalTime on_pcr =
      stamps.pcr ? by_pcr_.add(arrived, *stamps.pcr + rest) - to_duration(rest) : arrived;
  choose_timeline(stamps.constant_rate);

  const bool use_pcr = follows_pcr_ || (!stamps.dts && !by_dts_.settled());
  const LocalTime undelayed = use_pcr ? on_pcr : on_dts;
  const Duration pause = arrived - std::exchange(last_arrival_, arrived);
  rests_until_ =
      std::max(rests_until_,
               arrived + part_of(kLongestRest, share_of_way(pause, kLongestPause, kShortestStop)));
  const double awake =
      std::max(share_of_way(rests_until_ - arrived, kLongestPause, 0s),
               share_of_way(usual_ + (use_pcr ? to_duration(rest) : 0s), 0s, kMostSmoothing));
  const double share =
      (use_pcr ? by_pcr_ : by_dts_).settled()
          ? std::min(share_of_way(arrived - undelayed, kHopelesslyLate, kLate), awake)
          : 0;
  last_ = std::max({undelayed, arrived - part_of(kMostSmoothing, share), last_ + 1us});
  return last_;
}

std::optional<LocalTime> CaptureClock::came_earlier(LocalTime read, const Stamps& stamps) const {
  if (!by_dts_.settled()) return std::nullopt;
  // Captures only rise, so a frame without a stamp must not get ahead of those that follow it.
  const LocalTime predicted = stamps.dts ? by_dts_.predict(*stamps.dts) : last_;
  return predicted < read - kMostSmoothing ? std::optional(predicted) : std::nullopt;
}

void CaptureClock::choose_timeline(bool constant_rate) {
  // Paced output keeps a constant-rate stream's PCR timing only if captures follow the PCR, so
  // there the PCR gets the benefit of the doubt.
  const Duration doubt = constant_rate ? std::min<Duration>(by_dts_.misfit(), 4ms) : 0ms;
  const Duration dts_misfit = by_dts_.misfit() + doubt;
  const bool dts_is_perfect = by_dts_.settled() && by_dts_.misfit() < kPerfectFit;
  // It takes a clear lead to change sides, as each change is a step in the captures.
  const bool pcr_wins =
      follows_pcr_ ? by_pcr_.misfit() * 3 <= dts_misfit * 4 : by_pcr_.misfit() * 4 < dts_misfit * 3;
  follows_pcr_ = by_pcr_.settled() && !dts_is_perfect && pcr_wins;
}

void CaptureClock::restart() {
  by_dts_ = {};
  by_pcr_ = {};
  follows_pcr_ = false;
  last_arrival_ = kNever;
}

}  // namespace lockstep::ts
