#pragma once

#include <filesystem>
#include <optional>

#include "lab/check/checker.h"
#include "lab/check/report.h"

namespace lockstep::lab {

struct DemoOptions {
  /// From start to end.
  double seconds = 120;
};

/// The last column of the demo's table. `quiet_for` is the time since the edge's newest frame.
std::string_view edge_state(const EdgeProgress& progress, Duration quiet_for);

/// A source, two relays and five edges play a short match with real video. It is shown live on
/// standard output, and summed up there.
Report run_demo(const DemoOptions& options);

}  // namespace lockstep::lab
