#include "core/input/leg_times.h"

#include <algorithm>
#include <vector>

namespace lockstep::io {
namespace {

using enum InputSink::Company;

/// On both legs, so that the burst after a stall gives one sample, which the median leaves out.
constexpr Duration kSampleEvery = 100ms;
constexpr size_t kLeastSamples = 3;
constexpr size_t kSamples = 7;
/// The only source gains 4% of the time that passes, which decoders follow. Another source measures
/// the feed's times over seconds, and must be within a few milliseconds whenever the two are
/// parted.
constexpr int kGainAlone = 25;
constexpr int kGainInTouch = 500;
/// A lag that comes out of the time for repair is given back more gently still.
constexpr int kGiveBack = 1000;
constexpr Duration kLeastPause = 125ms;

}  // namespace

void LegTimes::close(const Leg& leg) {
  if (reference_ == &leg) reference_ = nullptr;
  legs_.remove_if([&leg](const Leg& any) { return &any == &leg; });
}

void LegTimes::measure(Leg& leg, LocalTime own, LocalTime others, bool is_merged,
                       bool is_from_burst) {
  const bool is_new = leg.stream != reference_->stream;
  if (is_new) leg = {.stream = reference_->stream};
  if (own < leg.sampled.first + kSampleEvery || others < leg.sampled.second + kSampleEvery) return;
  leg.sampled = {own, others};
  leg.samples.push_back(others + reference_->shift - own);
  if (leg.samples.size() < kLeastSamples && (!is_new || is_from_burst)) return;
  leg.timed_since = std::min(leg.timed_since, own);
  const bool is_settled = leg.samples.size() > kSamples;
  if (is_settled) leg.samples.pop_front();
  std::vector<Duration> sorted(leg.samples.begin(), leg.samples.end());
  std::ranges::sort(sorted);
  const Duration median = sorted[sorted.size() / 2];
  if (!is_merged || !is_settled || median <= reference_->shift) {
    leg.shift = median;
    return;
  }
  // The faster leg is the better reference, and a queue on the slower must not delay the line.
  leg.shift = std::max(leg.shift, reference_->shift);
  reference_->shift -= median - leg.shift;
  reference_->samples.assign(kSamples, reference_->shift);
  reference_ = &leg;
}

// A program that went back while the leg was away made it seem slower by just one round.
void LegTimes::measure_other_round(Leg& leg, LocalTime own, LocalTime others) const {
  const Duration sample = others + reference_->shift - own;
  if (leg.stream != reference_->stream || !leg.former_shift ||
      std::chrono::abs(sample - *leg.former_shift) > kLevel)
    return;
  leg.shift = sample;
  std::ranges::fill(leg.samples, sample);
}

void LegTimes::follow(Leg& leg, bool replaces_reference) {
  move_line(leg.stream, shift_of(leg) - leg.shift);
  if (replaces_reference) reference_ = &leg;
}

void LegTimes::lead_with(LocalTime now, Leg& leg, std::uint64_t stream, Duration least) {
  if (leg.stream != stream) leg = {.stream = stream};
  // A leg that has just come back is held only where another source may be keeping to that line.
  if (!leg.is_timed() && company_ == kAlone && leg.shift > 0s) move_line(stream, -leg.shift);
  leg.timed_since = std::min(leg.timed_since, now - kSteadyFor);
  move_line(stream, std::max(shift_of(leg), least) - leg.shift);
  reference_ = &leg;
}

void LegTimes::creep(LocalTime now, Duration passed, const Leg& fastest) {
  if (company_ == kParted || now - kSteadyFor < fastest.timed_since) return;
  // A source that makes up for the lag itself gives that back, and a faster gain would be early.
  const int gain = company_ == kOwnPast ? kGiveBack : kGainInTouch;
  const Duration most_gain = passed / (company_ == kAlone ? kGainAlone : gain);
  move_line(fastest.stream, std::clamp(-fastest.shift, -most_gain, passed / kGiveBack));
}

void LegTimes::move_line(std::uint64_t stream, Duration later) {
  has_paused_ |= later > kLeastPause;
  for (Leg& leg : legs_) {
    if (later == 0s || leg.stream != stream) continue;
    leg.shift += later;
    if (leg.former_shift) *leg.former_shift += later;
    for (Duration& sample : leg.samples) sample += later;
  }
}

}  // namespace lockstep::io
