#pragma once

// Oscillators drift, so an offset alone is soon wrong. Every relation between two clocks is
// therefore a line: an offset at some instant, and a rate.

#include <cmath>
#include <tuple>

#include "core/base/time.h"

namespace lockstep {

/// No oscillator is this far from another; a larger rate is a fault or a lie.
inline constexpr double kLargestRate = 5000e-6;
/// How far an oscillator is taken to stray from its measured rate while nothing measures it.
inline constexpr double kWorstDrift = 15e-6;

/// How far another clock is ahead of a node's oscillator, as time passes.
struct Line {
  LocalTime at{};
  Duration offset{};
  /// What the other clock gains in a second, in seconds.
  double rate = 0;

  [[nodiscard]] Duration offset_at(LocalTime time) const {
    return offset + from_seconds(rate * to_seconds(time - at));
  }
  /// The other clock's reading, for when that is a peer's oscillator.
  [[nodiscard]] LocalTime peer_time(LocalTime time) const { return time + offset_at(time); }
  /// The other clock's reading, for when that is feed time.
  [[nodiscard]] FeedTime feed_time(LocalTime time) const {
    return FeedTime{peer_time(time).time_since_epoch()};
  }
  [[nodiscard]] LocalTime local_time(FeedTime time) const {
    const Duration elapsed = time - feed_time(at);
    return at + elapsed - from_seconds(to_seconds(elapsed) * rate / (1 + rate));
  }

  /// The same line, stated at another instant.
  [[nodiscard]] Line moved_to(LocalTime time) const { return {time, offset_at(time), rate}; }
  /// From this line's other clock on to `next`'s.
  [[nodiscard]] Line then(const Line& next) const {
    return {at, offset + next.offset_at(at + offset), rate + next.rate + (rate * next.rate)};
  }
  [[nodiscard]] bool plausible() const { return std::abs(rate) <= kLargestRate; }

  static auto fields(auto& self) { return std::tie(self.at, self.offset, self.rate); }
};

}  // namespace lockstep
