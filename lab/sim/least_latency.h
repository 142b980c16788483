#pragma once

#include "lab/check/report.h"
#include "lab/world/scenario.h"

namespace lockstep::lab {

/// The run at the least latency at which every edge plays 99.9% of its frames, to within 2%. The
/// search ends at four times the world's floor, and gives the run there even if that fails.
Report simulate_at_least_latency(Scenario scenario);

}  // namespace lockstep::lab
