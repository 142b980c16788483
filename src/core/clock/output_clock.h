#pragma once

// A new mapping arrives about every second. Stepping to each would shake the frames' spacing, so
// playout's clock has two straight pieces: one that closes the gap, and the mapping itself.

#include <algorithm>

#include "core/clock/line.h"

namespace lockstep {

/// Feed time as playout sees it: it joins each new mapping gradually, and never runs backwards.
class OutputClock {
 public:
  void step_to(const Line& target) { target_ = approach_ = target; }

  void shift(Duration by) {
    approach_.offset += by;
    target_.offset += by;
  }

  /// Closes the gap at `slew` seconds a second.
  void slew_to(LocalTime now, const Line& target, double slew) {
    const Duration offset = current(now).offset_at(now);
    const double behind = to_seconds(target.offset_at(now) - offset);
    approach_ = {now, offset, target.rate + std::copysign(slew, behind)};
    target_ = target.moved_to(now + from_seconds(std::abs(behind) / slew));
  }

  [[nodiscard]] FeedTime to_feed(LocalTime time) const { return current(time).feed_time(time); }
  [[nodiscard]] LocalTime to_local(FeedTime time) const {
    return (time < target_.feed_time(target_.at) ? approach_ : target_).local_time(time);
  }
  [[nodiscard]] const Line& target() const { return target_; }

 private:
  [[nodiscard]] const Line& current(LocalTime time) const {
    return time < target_.at ? approach_ : target_;
  }

  /// Holds until it meets the target, at `target_.at`.
  Line approach_;
  Line target_;
};

}  // namespace lockstep
