#pragma once

#include <filesystem>
#include <optional>

#include "lab/check/checker.h"
#include "lab/check/report.h"

namespace lockstep::lab {

struct DemoOptions {
  /// From start to end; a three-hour match by default.
  double seconds = 3 * 3600;
};

/// The last column of the demo's table. `quiet_for` is the time since the edge's newest frame.
std::string_view edge_state(const EdgeProgress& progress, Duration quiet_for);

/// A source, two relays and five edges with real video, shown live on standard output.
Report run_demo(const DemoOptions& options);

}  // namespace lockstep::lab
