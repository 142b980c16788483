#pragma once

// Each timeline has a type, so that mixing two does not compile. None has a now(): the core is told
// the time, which is what lets the simulator run it.

#include <chrono>

namespace lockstep {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// A type for each timeline, and no now(): mixing two timelines does not compile.

/// This node's free-running oscillator.
using LocalTime = std::chrono::time_point<struct LocalTimeline, Duration>;
/// The one timeline that all nodes of a feed agree on.
using FeedTime = std::chrono::time_point<struct FeedTimeline, Duration>;
/// A host's date. Only a label, unless the host's clock is trusted.
using UtcTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

// About 73 years either way: beyond any clock reading, yet safe to add to and subtract from.
inline constexpr Duration kForever{Duration::max() / 4};
inline constexpr LocalTime kNever{kForever};
inline constexpr LocalTime kLongAgo{-kForever};

constexpr double to_seconds(Duration span) { return static_cast<double>(span.count()) / 1e9; }
constexpr double to_ms(Duration span) { return static_cast<double>(span.count()) / 1e6; }
constexpr Duration from_seconds(double seconds) {
  return Duration{static_cast<Duration::rep>(seconds * 1e9)};
}
constexpr Duration from_ms(double ms) { return Duration{static_cast<Duration::rep>(ms * 1e6)}; }

/// The next multiple of `step`. Timers that share a grid share a wake-up.
constexpr LocalTime next_on_grid(LocalTime now, Duration step) {
  return now - (((now.time_since_epoch() % step) + step) % step) + step;
}

}  // namespace lockstep
