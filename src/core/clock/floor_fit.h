#pragma once

#include <span>

#include "core/clock/line.h"

namespace lockstep {

/// One probe and its answer.
struct Exchange {
  LocalTime at{};
  /// The outward delay plus the peer's offset.
  Duration outward{};
  /// The return delay less the peer's offset.
  Duration back{};
};

/// What a run of exchanges says of a peer's clock. Queues only add delay, so it rests on the
/// quickest packets in each direction.
struct FloorFit {
  /// Wrong by half of the difference between the two directions' delays.
  Line line;
  /// Too short, even negative, if the rate is wrong.
  Duration round_trip{};
  /// The median queueing delay of the worse direction.
  Duration jitter{};
};

struct RateFit {
  double rate = 0;
  /// How far each direction's own answer is from it. Clocks tilt the two directions alike, so this
  /// is the work of a queue that grew or shrank, and the rate may be wrong by as much.
  double discord = 0;
};

/// The peer's rate, from the slopes under the two directions' delays. `exchanges` are in order of
/// time, and span some.
RateFit fit_rate(std::span<const Exchange> exchanges);

/// `exchanges` must not be empty.
FloorFit fit_floor(std::span<const Exchange> exchanges, double rate);

}  // namespace lockstep
