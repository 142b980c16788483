#pragma once

#include <map>

#include "core/clock/messages.h"

namespace lockstep {

/// What the leading source knows of one node's clock.
struct Member {
  /// One of the edges that the member is asked to measure.
  struct Match {
    NodeId peer{};
    /// When it was given out, or last seen in a report.
    LocalTime confirmed{};
  };
  struct Arrival {
    ClockReport report;
    LocalTime at = kLongAgo;
  };

  Sender sender;
  Arrival latest;
  /// Waits for the next round, so that a round sees one report throughout.
  std::optional<Arrival> waiting;
  bool answered = true;
  LocalTime era_seen{};
  std::vector<Match> matches;
  /// How many members are asked to measure this one.
  size_t measured_by = 0;
  /// Its place in this round's mesh, if its report is recent enough to have one.
  std::optional<std::uint32_t> index;

  [[nodiscard]] const ClockReport& report() const { return latest.report; }
};

using Members = std::map<NodeId, Member>;

}  // namespace lockstep
