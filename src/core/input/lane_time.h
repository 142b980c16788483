#pragma once

// Legs that are merged share one line of time, so that a picture has the same capture time
// whichever brings it. As in a receiver of SMPTE ST 2022-7, each leg's arrivals are shifted by its
// skew. The line is that of the quickest leg, but a leg that joins does not make it any earlier.

#include <algorithm>
#include <vector>

#include "core/base/time.h"

namespace lockstep::io {

class LaneTime {
 public:
  /// Of a leg that has yet to be measured.
  LaneTime() = default;
  /// Of the leg that the line begins with.
  explicit LaneTime(Duration shift)
      : shift_(shift), hold_(std::max<Duration>(shift, 0s)), samples_(kSamples, shift) {}

  /// What is added to the leg's arrivals.
  [[nodiscard]] Duration shift() const { return shift_; }

  /// Two legs have brought one datagram, at those times.
  static void measure(LaneTime& one, LocalTime at_one, LaneTime& other, LocalTime at_other) {
    if (one.is_settled() && other.is_settled()) {
      // A queue on one of them must not delay the line.
      const LocalTime line = std::min(at_one + one.hold_, at_other + other.hold_);
      one.add(at_one, line);
      other.add(at_other, line);
    } else if (one.samples_.size() > other.samples_.size()) {
      other.add(at_other, at_one + one.shift_);
    } else {
      one.add(at_one, at_other + other.shift_);
    }
  }

  /// The line moves so much later, for good.
  void delay(Duration later) {
    shift_ += later;
    hold_ = std::max(hold_, shift_);
    for (Duration& sample : samples_) sample += later;
  }

 private:
  static constexpr size_t kSamples = 7;
  /// So the burst after a stall gives one sample, which the median leaves out.
  static constexpr Duration kSampleEvery = 100ms;

  [[nodiscard]] bool is_settled() const { return samples_.size() == kSamples; }

  void add(LocalTime arrived, LocalTime line) {
    if (arrived < last_arrived_ + kSampleEvery || line < last_line_ + kSampleEvery) return;
    last_arrived_ = arrived;
    last_line_ = line;
    const bool was_settled = is_settled();
    if (was_settled) samples_.erase(samples_.begin());
    samples_.push_back(line - arrived);
    std::vector<Duration> sorted = samples_;
    std::ranges::sort(sorted);
    shift_ = sorted[sorted.size() / 2];
    if (!was_settled) hold_ = std::max<Duration>(shift_, 0s);
  }

  Duration shift_{};
  /// By how much the leg was ahead of the line when it joined.
  Duration hold_{};
  std::vector<Duration> samples_;
  LocalTime last_arrived_ = kLongAgo;
  LocalTime last_line_ = kLongAgo;
};

}  // namespace lockstep::io
