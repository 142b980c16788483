#pragma once

// Counts the pictures that a loss took, where their decoding time stamps cannot: in a scrambled
// stream, in one that stamps only some pictures, and in one that sends each as two PES packets.
// It goes by the PCR, or failing that by capture times, and by the recent pictures' mean pace.

#include <algorithm>
#include <deque>
#include <numeric>
#include <utility>

#include "core/base/frame.h"
#include "core/ts/picture_stamp.h"
#include "core/ts/stamp_leap.h"

namespace lockstep::ts {

class PicturePace {
 public:
  /// Whether a frame that begins with this packet begins with a picture. A stream without video has
  /// only keyframes, and a scrambled packet does not show what it holds.
  [[nodiscard]] bool is_picture(const Packet& first, bool keyframe) const {
    if (const std::optional<PesStart> start = pes_start(first)) return start->is_video();
    return first.scrambled() && first.starts_unit() && (!keyframe || last_);
  }

  /// Takes each picture's first packet. If the stamps cannot say how many pictures are missing
  /// before it, this does: 0 unless it `follows_loss`.
  std::optional<std::int64_t> add(const Packet& first, LocalTime capture, bool follows_loss) {
    const Picture picture{capture, first.pcr(), picture_stamp(first.bytes())};
    const std::optional<Picture> last = std::exchange(last_, picture);
    if (!last) return std::nullopt;
    const bool is_stamped = picture.dts && picture.dts != last->dts;
    stamped_in_a_row_ = is_stamped ? std::min(stamped_in_a_row_ + 1, kKept) : 0;
    const Duration step = picture.pcr && last->pcr
                              ? to_duration(ticks_between(*last->pcr, *picture.pcr))
                              : capture - last->capture;
    if (!follows_loss && step >= 0s && step <= kLongestUsualPause) steps_.push_back(step);
    if (steps_.size() > kKept) steps_.pop_front();
    if (stamped_in_a_row_ == kKept) return std::nullopt;
    if (!follows_loss || step <= 0s || step > kLongestLoss) return 0;
    const Duration sum = std::reduce(steps_.begin(), steps_.end());
    return sum > 0s ? pictures_between(step.count(), sum.count() / std::ssize(steps_)) : 0;
  }

 private:
  static constexpr size_t kKept = 64;

  struct Picture {
    LocalTime capture{};
    std::optional<Ticks> pcr;
    std::optional<Ticks> dts;
  };

  std::optional<Picture> last_;
  std::deque<Duration> steps_;
  size_t stamped_in_a_row_ = kKept;
};

}  // namespace lockstep::ts
