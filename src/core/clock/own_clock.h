#pragma once

#include <functional>

#include "core/clock/messages.h"

namespace lockstep {

struct ClockSettings {
  std::string region;
  /// The host's date comes from GNSS or PTP.
  bool trusted = false;
};

/// What a node tells its neighbours of its own clock.
struct OwnClock {
  Era era{};
  LocalTime era_began{};
  std::optional<TimelineId> timeline;
  std::optional<Measurement> known;
  ClockStanding standing = ClockStanding::kStarting;
  std::optional<NodeId> parent;
  /// It takes no feed, so that its probes have the line to themselves.
  bool needs_idle_line = false;
  bool is_locked = false;

  [[nodiscard]] bool is_sure() const { return known && known->error <= kLockWithin; }
  [[nodiscard]] bool keeps_timeline_of(const std::optional<ClockProbe::Reading>& reading) const {
    return reading && timeline && reading->timeline == short_name(*timeline);
  }
};

/// What a process that restarts on the same boot of its host needs, to lock without measuring.
struct SavedClock {
  TimelineId timeline{};
  Measurement known;

  static auto fields(auto& self) { return std::tie(self.timeline, self.known); }
};

/// Whether this node knows that an edge has a right to the feed.
using KnowsRight = std::function<bool(LocalTime, NodeId)>;

}  // namespace lockstep
