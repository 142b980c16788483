// Relays whose processors cannot carry all the edges that come to them.

#include <gtest/gtest.h>

#include "lab/sim/simulation.h"

namespace lockstep::lab {
namespace {

std::ptrdiff_t edges_that_missed_nothing(const std::vector<std::string>& overrides) {
  const Report report = simulate(
      World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/found/full-core.toml", overrides)));
  return std::ranges::count_if(
      report.edges, [](const EdgeReport& edge) { return edge.due > 0 && edge.missed == 0; });
}

TEST(FullCore, TheEdgesThatFitMissNothing) { EXPECT_GE(edges_that_missed_nothing({}), 15); }

TEST(FullCore, ADeadRelaysEdgesCostTheSurvivorsOwnNothing) {
  EXPECT_GE(edges_that_missed_nothing({"region.eu.relays=2", "source.uplink_mbps=28",
                                       R"(fault=[{at_s=2,do="kill",node="eu-relay-0"}])"}),
            15);
}

}  // namespace
}  // namespace lockstep::lab
