#pragma once

// The demo's match: its running order, what the operator plans for it, and how it is summed up.

#include "lab/check/report.h"
#include "lab/world/world.h"

namespace lockstep::lab {

inline constexpr const char* kDemoMatch = "final";
inline constexpr const char* kDemoStudio = "studio";

struct RunningOrder {
  /// For a match that ends with the measured time, after its extra time.
  explicit RunningOrder(Duration measured);

  /// The stadium's late encoder, a relay's death and Europe's switches.
  [[nodiscard]] std::vector<FaultSpec> faults() const;

  TrueTime kick_off;
  TrueTime relay_dies;
  TrueTime half_time;
  TrueTime second_half;
  /// When the operator gives extra time.
  TrueTime extended;
  TrueTime planned_end;
  TrueTime end;
};

/// The world's rights, with its hosts, the main feed's slate and the match.
RightsFile demo_plan(const World& world, const RunningOrder& order, UtcTime date_at_zero);

/// What the demo saw for itself, besides the checker's report.
struct MatchNotes {
  Duration slate{};
  Duration extra_time{};
};

std::string match_summary(const Report& report, const MatchNotes& notes);

}  // namespace lockstep::lab
