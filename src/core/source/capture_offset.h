#pragma once

// One encoder's stream may take longer to reach one source than the other, and a picture must still
// have one deadline. So a source keeps the difference between the feed's capture times and its own.
// That belongs to the two inputs and not to an epoch: just after a takeover there are few frames to
// measure it by, and those are the ones that a failure has disturbed. What leaders change on
// purpose is not measured, but told.

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "core/feed/signed_epoch.h"

namespace lockstep {

/// A predecessor's capture times that are much later than a leader's own give way by 40 ms a
/// second. To skip the difference would cost frames.
inline constexpr int kFastOffsetDecay = 25;

class CaptureOffset {
 public:
  /// The leader, which may be this source, has made a landmark of the frame that we took at `own`.
  void note(LocalTime own, const Landmark& landmark) {
    if (landmark.base.set_in != base_.set_in) forget();
    base_ = landmark.base;
    base_at_ = own;
    if (!samples_.empty() && samples_.back().own == own) return;
    samples_.push_back({own, landmark.capture - own.time_since_epoch() - base_.moved});
    if (samples_.size() > kKept) samples_.pop_front();
  }
  /// Feed time has begun afresh.
  void forget() { samples_.clear(); }

  [[nodiscard]] const TimeBase& base() const { return base_; }
  /// This source leads, and goes by its own input whatever the feed's times were.
  void start_afresh(Epoch epoch) {
    forget();
    base_ = {.set_in = static_cast<std::uint32_t>(epoch)};
  }
  /// This source leads, and moves the feed's times.
  void move(Duration by) { base_ = {base_.set_in, base_.moved + by}; }

  /// The feed's capture time for a frame that we took at LocalTime{}, if that is known. It goes by
  /// local time, so a step of our own feed clock does not move it.
  [[nodiscard]] std::optional<FeedTime> input_zero(LocalTime now) const {
    std::vector<FeedTime> zeros;
    for (const Sample& sample : samples_) {
      if (sample.own > now - kStaleAfter) zeros.push_back(sample.zero);
    }
    if (zeros.empty()) return std::nullopt;
    // The median, since either input may have come in a burst.
    const auto middle = zeros.begin() + (std::ssize(zeros) / 2);
    std::ranges::nth_element(zeros, middle);
    return *middle + base_.moved;
  }

  /// By how much less it is for a frame that we took at `own`, while the leader is shedding.
  [[nodiscard]] Duration shed_by(LocalTime own) const {
    if (base_.to_shed <= 0ms) return 0ms;
    return std::min((own - base_at_) / kFastOffsetDecay, base_.to_shed);
  }

 private:
  /// Three seconds of beacons.
  static constexpr size_t kKept = 31;
  /// Two oscillators are 2 ms apart by then, at worst.
  static constexpr Duration kStaleAfter = 20s;

  struct Sample {
    LocalTime own;
    FeedTime zero;
  };

  TimeBase base_;
  LocalTime base_at_{};
  std::deque<Sample> samples_;
};

}  // namespace lockstep
