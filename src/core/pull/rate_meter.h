#pragma once

#include <cmath>

#include "core/base/time.h"

namespace lockstep {

/// A rate over the last tenth of a second or so.
class RateMeter {
 public:
  void add(LocalTime now, double bytes) {
    bps_ = bps(now) + (8 * bytes / kSeconds);
    added_at_ = now;
  }

  [[nodiscard]] double bps(LocalTime now) const {
    // Packets come in batches, which share a time.
    return now == added_at_ ? bps_ : bps_ * std::exp(-to_seconds(now - added_at_) / kSeconds);
  }

 private:
  static constexpr double kSeconds = 0.1;

  double bps_ = 0;
  LocalTime added_at_ = kLongAgo;
};

}  // namespace lockstep
