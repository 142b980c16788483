#include "lab/sim/least_latency.h"

#include <cmath>

#include "lab/sim/simulation.h"

namespace lockstep::lab {
namespace {

constexpr double kFurthest = 4;
constexpr double kPrecision = 1.02;

}  // namespace

Report simulate_at_least_latency(Scenario scenario) {
  const auto run_at = [&](double latency_ms) {
    scenario.latency = from_ms(std::round(latency_ms));
    return simulate(World(scenario));
  };
  Report best = run_at(to_ms(scenario.latency));
  if (!best.floor) return best;
  double fails = best.floor->latency_ms;
  double holds = std::round(kFurthest * fails);
  for (Report run = best;; run = run_at(std::sqrt(fails * holds))) {
    if (run.worst_edge_percent < 99.9) {
      fails = std::max(fails, run.latency_ms);
    } else if (run.latency_ms < holds) {
      holds = run.latency_ms;
      best = run;
    }
    if (holds <= std::max(fails * kPrecision, fails + 2)) break;
  }
  if (best.latency_ms != holds) best = run_at(holds);
  return best;
}

}  // namespace lockstep::lab
