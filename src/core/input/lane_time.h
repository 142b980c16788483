#pragma once

// Legs that are merged share one line of time, so that a picture has the same capture time
// whichever brings it. As in a receiver of SMPTE ST 2022-7, each leg's arrivals are shifted by its
// skew. One leg is the reference, and the others are measured against it. A leg that joins ahead of
// the line waits for it, so that no picture is captured earlier than the one before.

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "core/base/time.h"

namespace lockstep::io {

class LaneTime {
 public:
  /// Of a leg that has yet to be measured.
  LaneTime() = default;
  /// Of the leg that the line begins with.
  explicit LaneTime(Duration shift)
      : shift_(shift),
        hold_(std::max<Duration>(shift, 0s)),
        samples_(kSamples, shift),
        is_reference_(true) {}

  /// What is added to the leg's arrivals.
  [[nodiscard]] Duration shift() const { return shift_; }

  [[nodiscard]] bool is_measured() const { return samples_.size() >= kLeastSamples; }
  /// Until then, the shift that its datagrams have shown so far, if they have kept the line's pace.
  /// Those of a burst after a stall do not.
  [[nodiscard]] std::optional<Duration> first_shift() const { return first_shift_; }
  /// The leg has brought a datagram that has gone on with that `time`.
  void note_copy(LocalTime arrived, LocalTime time) {
    if (time < copy_time_ + (4 * kLevel)) return;
    const Duration shift = time - arrived;
    if (copy_time_ != kLongAgo && std::chrono::abs(shift - copy_shift_) <= kLevel)
      first_shift_ = shift;
    copy_time_ = time;
    copy_shift_ = shift;
  }

  /// Two legs have brought one datagram, at those times.
  static void measure(LaneTime& one, LocalTime at_one, LaneTime& other, LocalTime at_other) {
    if (one.rank() > other.rank()) return other.follow(at_other, one, at_one);
    one.follow(at_one, other, at_other);
  }

  /// The line moves so much later, for good.
  void delay(Duration later) {
    move(later);
    hold_ = std::max(hold_, shift_);
  }

 private:
  static constexpr size_t kLeastSamples = 3;
  static constexpr size_t kSamples = 7;
  /// So the burst after a stall gives one sample, which the median leaves out.
  static constexpr Duration kSampleEvery = 100ms;

  /// A leg's way varies by less.
  static constexpr Duration kLevel = 5ms;

  /// Of two legs, the one with the higher is believed.
  [[nodiscard]] size_t rank() const { return samples_.size() + (is_reference_ ? 1 : 0); }

  void move(Duration later) {
    shift_ += later;
    for (Duration& sample : samples_) sample += later;
    if (first_shift_) *first_shift_ += later;
  }

  void follow(LocalTime arrived, LaneTime& other, LocalTime at_other) {
    const bool is_settled = samples_.size() == kSamples;
    if ((is_settled && !other.is_reference_) || arrived < last_arrived_ + kSampleEvery ||
        at_other < last_at_other_ + kSampleEvery)
      return;
    last_arrived_ = arrived;
    last_at_other_ = at_other;
    if (is_settled) samples_.erase(samples_.begin());
    samples_.push_back(at_other + other.shift_ - arrived);
    std::vector<Duration> sorted = samples_;
    std::ranges::sort(sorted);
    shift_ = sorted[sorted.size() / 2];
    if (!is_settled) hold_ = std::max<Duration>(shift_, 0s);
    // Its first sample may be from a burst, and must not make what it brings next early.
    if (!is_measured()) shift_ = hold_;
    if (shift_ <= hold_ + kLevel) return;
    // A queue on the reference must not delay the line any further.
    other.move(hold_ - shift_);
    move(hold_ - shift_);
    std::swap(is_reference_, other.is_reference_);
  }

  Duration shift_{};
  /// By how much the leg was ahead of the line when it joined.
  Duration hold_{};
  std::vector<Duration> samples_;
  bool is_reference_ = false;
  /// Of the last sample.
  LocalTime last_arrived_ = kLongAgo;
  LocalTime last_at_other_ = kLongAgo;
  std::optional<Duration> first_shift_;
  /// Of the last copy that was noted.
  LocalTime copy_time_ = kLongAgo;
  Duration copy_shift_{};
};

}  // namespace lockstep::io
