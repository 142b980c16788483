#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace lockstep {

/// Allows `burst` actions at once, and one for each `interval` in the long run.
class RateLimit {
 public:
  explicit RateLimit(Duration interval, int burst = 1)
      : interval_(interval), allowance_(interval * (burst - 1)) {}

  [[nodiscard]] bool allow(LocalTime now) {
    if (paid_until_ > now + allowance_) return false;
    paid_until_ = std::max(paid_until_, now) + interval_;
    return true;
  }

  /// For an action that was allowed and turned out to be worth `more` besides.
  void charge(int more) { paid_until_ += interval_ * more; }

 private:
  Duration interval_;
  Duration allowance_;
  LocalTime paid_until_ = kLongAgo;
};

}  // namespace lockstep
