#pragma once

// A Kalman filter for another clock's offset and rate. It trusts the oscillator: one measurement
// moves it little, and without any its line runs on and its doubt grows. Which measurements deserve
// to reach it is PeerClock's business. Doubts and errors are in seconds.

#include <algorithm>
#include <cmath>

#include "core/clock/line.h"
#include "core/clock/statistics.h"

namespace lockstep {

class DriftFilter {
 public:
  explicit DriftFilter(const Line& guess) : line_(guess) {}

  [[nodiscard]] const Line& line() const { return line_; }
  // Standard deviations.
  [[nodiscard]] double offset_noise() const { return std::sqrt(offset_variance_); }
  [[nodiscard]] double rate_noise() const { return std::sqrt(rate_variance_); }

  /// The same knowledge, stated at a later instant.
  [[nodiscard]] DriftFilter at(LocalTime time) const {
    DriftFilter later = *this;
    const double span = std::max(0.0, to_seconds(time - line_.at));
    const double wander = squared(kWander) * span;
    later.line_ = line_.moved_to(time);
    later.offset_variance_ += span * ((2 * covariance_) + (span * (rate_variance_ + (wander / 3))));
    later.covariance_ += span * (rate_variance_ + (wander / 2));
    later.rate_variance_ += wander;
    return later;
  }

  /// The offset was measured to be `error` more than the line says.
  void correct(double error, double noise) {
    const double total = offset_variance_ + squared(noise);
    line_.offset += from_seconds(error * offset_variance_ / total);
    line_.rate =
        std::clamp(line_.rate + (error * covariance_ / total), -kLargestRate, kLargestRate);
    rate_variance_ = std::max(0.0, rate_variance_ - (squared(covariance_) / total));
    covariance_ *= squared(noise) / total;
    offset_variance_ *= squared(noise) / total;
  }

  /// As correct(), but what was known of the offset counts for nothing, and the rate stays.
  void replace_offset(double error, double noise) {
    line_.offset += from_seconds(error);
    offset_variance_ = squared(noise);
    covariance_ = 0;
  }

  /// The rate has changed by roughly `change`.
  void bend(double change) {
    line_.rate = std::clamp(line_.rate + change, -kLargestRate, kLargestRate);
    rate_variance_ += squared(change);
  }

 private:
  /// How far the rate wanders in a second. It comes to 2 ppm in a minute and 5 ppm in five.
  static constexpr double kWander = 0.3e-6;
  /// Wide, or all of a node's young links would err towards no drift together.
  static constexpr double kUnknownRate = 120e-6;

  Line line_;
  double offset_variance_ = 0;
  double covariance_ = 0;
  double rate_variance_ = squared(kUnknownRate);
};

}  // namespace lockstep
