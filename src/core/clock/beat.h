#pragma once

// Each feed keeps its own clock, but a host's feeds mostly measure the same peers. If they probe a
// path at the same instants, their probes share a datagram. So those instants follow from the
// host's oscillator and the path alone, and the feeds need no state in common.

#include <algorithm>
#include <bit>

#include "core/base/random.h"
#include "core/base/time.h"

namespace lockstep {

/// It keeps no step with keyframes, which come at whole or half seconds.
inline constexpr Duration kBeat = 130ms;

/// The first instant after `now` at which to probe about `every` so often. Those for a longer
/// interval are among those for a shorter one. `phase` spreads the paths over the beats.
inline LocalTime next_beat(LocalTime now, Duration every = kBeat, std::uint64_t phase = 0) {
  // Each beat is late by a few of a node's ticks, so that it keeps no step with frames either.
  constexpr Duration kStep = 10ms;
  constexpr std::uint64_t kSteps = 5;
  const std::uint64_t stride = std::bit_floor(std::max<std::uint64_t>(every * 6 / 5 / kBeat, 1));
  for (LocalTime beat = next_on_grid(now, kBeat) - kBeat;; beat += kBeat) {
    const auto number = static_cast<std::uint64_t>(beat.time_since_epoch() / kBeat);
    const LocalTime at = beat + (kStep * static_cast<int>(mix(number) % kSteps));
    if (at > now && number % stride == phase % stride) return at;
  }
}

}  // namespace lockstep
