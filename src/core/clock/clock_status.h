#pragma once

#include <cstdint>
#include <tuple>

#include "core/base/time.h"

namespace lockstep {

/// Names one run of feed time. It lasts through a source's restart or a takeover, and changes only
/// when a source starts with nobody to ask. Readings of different timelines never mix.
enum class TimelineId : std::uint64_t {};

struct ClockStatus {
  bool locked = false;
  /// Running on its last solution, with no fresh one.
  bool holdover = false;
  /// Other edges cannot be reached, so only relays and sources are measured.
  bool servers_only = false;
  bool using_trusted_clock = false;
  /// Its near and its far paths give different times, and it goes by the middle.
  bool paths_disagree = false;
  std::uint16_t links = 0;
  /// The error that more measuring could remove, which decides the lock.
  Duration measurable_error{};
  /// With an allowance for unevenness. Assumes that paths are uneven independently of each other.
  Duration estimated_error{};
  /// Holds however uneven the paths are.
  Duration guaranteed_error{};
  /// How fast the oscillator runs against feed time.
  float rate_ppm = 0;
  /// This node's own clock messages, sent and received, with their IP headers.
  std::uint64_t traffic_bytes = 0;

  static auto fields(auto& self) {
    return std::tie(self.locked, self.holdover, self.servers_only, self.using_trusted_clock,
                    self.paths_disagree, self.links, self.measurable_error, self.estimated_error,
                    self.guaranteed_error, self.rate_ppm, self.traffic_bytes);
  }
};

}  // namespace lockstep
