#pragma once

#include <algorithm>
#include <cmath>
#include <span>

#include "core/clock/line.h"
#include "core/clock/messages.h"

namespace lockstep {

/// One probe and its answer.
struct Exchange {
  LocalTime sent{};
  LocalTime arrived{};
  /// The outward delay plus the peer's offset.
  Duration outward{};
  /// The return delay less the peer's offset.
  Duration back{};
  /// The path carries the feed.
  bool is_busy = false;

  [[nodiscard]] double round_trip() const { return to_seconds(outward + back); }
};

/// The least delay each way, if `line` gives the peer's offset.
inline Delays least_delays(std::span<const Exchange> exchanges, const Line& line) {
  Delays least{INFINITY, INFINITY};
  for (const Exchange& one : exchanges) {
    least.outward = std::min(least.outward, to_seconds(one.outward - line.offset_at(one.sent)));
    least.back = std::min(least.back, to_seconds(one.back + line.offset_at(one.arrived)));
  }
  return least;
}

/// How long a packet waits on average in each direction.
inline Delays mean_waits(std::span<const Exchange> exchanges, const Line& line) {
  const Delays least = least_delays(exchanges, line);
  const double count = std::max(1.0, 0.8 * (std::ssize(exchanges) - 1.0));
  Delays waited;
  for (const Exchange& one : exchanges) {
    const Delays heights = least_delays({&one, 1}, line) - least;
    waited = {waited.outward + (heights.outward / count), waited.back + (heights.back / count)};
  }
  return waited;
}

}  // namespace lockstep
