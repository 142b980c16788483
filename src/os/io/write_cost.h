#pragma once

#include <atomic>

#include "core/base/time.h"

namespace lockstep::io {

/// What an output's writes cost for each byte, which differs eightfold with and without offload. It
/// is a fit by least squares, so the large frames decide, and only theirs matters.
class WriteCost {
 public:
  /// For one thread at a time.
  void add(size_t bytes, Duration took) {
    const auto size = static_cast<double>(bytes);
    products_ = (kKept * products_) + (size * to_seconds(took));
    squares_ = (kKept * squares_) + (size * size);
    seconds_per_byte_ = products_ / squares_;
  }

  /// For any thread.
  [[nodiscard]] Duration of(size_t bytes) const {
    return from_seconds(seconds_per_byte_ * static_cast<double>(bytes));
  }

 private:
  /// A write counts for a few groups of pictures.
  static constexpr double kKept = 0.997;

  double products_ = 0;
  double squares_ = 1;
  std::atomic<double> seconds_per_byte_ = 2e-9;
};

}  // namespace lockstep::io
