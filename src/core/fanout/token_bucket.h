#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace lockstep {

/// Paces bytes. A packet may overdraw it, and the debt delays the next.
class TokenBucket {
 public:
  /// Adds what has accrued at `bits_per_second`, and keeps at most `depth` of it.
  void refill(LocalTime now, double bits_per_second, Duration depth) {
    bytes_per_second_ = bits_per_second / 8;
    const double accrued = bytes_per_second_ * to_seconds(now - filled_at_);
    bytes_ = std::min(bytes_ + accrued, bytes_per_second_ * to_seconds(depth));
    filled_at_ = now;
  }

  void spend(double bytes) { bytes_ -= bytes; }
  void forgive_debt_beyond(Duration most) {
    bytes_ = std::max(bytes_, -bytes_per_second_ * to_seconds(most));
  }
  [[nodiscard]] double bytes() const { return bytes_; }

  [[nodiscard]] Duration time_for(double bytes) const {
    return from_seconds(bytes / bytes_per_second_);
  }

  /// When it will be out of debt.
  [[nodiscard]] LocalTime ready_at() const {
    return bytes_ > 0 ? filled_at_ : filled_at_ + time_for(-bytes_);
  }

 private:
  double bytes_ = 0;
  double bytes_per_second_ = 1;
  LocalTime filled_at_ = kLongAgo;
};

}  // namespace lockstep
