// Relays whose processors cannot carry all the edges that come to them.

#include <gtest/gtest.h>

#include "lab/sim/simulation.h"

namespace lockstep::lab {
namespace {

Report run(const std::vector<std::string>& overrides) {
  return simulate(
      World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/found/full-core.toml", overrides)));
}

std::ptrdiff_t edges_that_missed_nothing(const std::vector<std::string>& overrides) {
  const Report report = run(overrides);
  return std::ranges::count_if(
      report.edges, [](const EdgeReport& edge) { return edge.due > 0 && edge.missed == 0; });
}

TEST(FullCore, TheEdgesThatFitMissNothing) { EXPECT_GE(edges_that_missed_nothing({}), 15); }

TEST(FullCore, ACrowdThatIsLeftOutCostsThemNothing) {
  EXPECT_GE(edges_that_missed_nothing({"region.eu.edges=90", "seconds=2"}), 15);
}

// Nine come for each that was there. The relay used to drown, and all ten lost five seconds.
TEST(FullCore, ASuddenCrowdCostsTheEarlierEdgesLittle) {
  const Report report =
      run({"region.eu.edges=100", "seconds=5",
           "fault=[{at_s=-10.9,do='kill',node='eu-edge-?\?',for_s=11,scatter_s=2}]"});
  std::uint64_t due = 0;
  std::uint64_t missed = 0;
  for (const EdgeReport& edge : std::span(report.edges).first(10)) {
    due += edge.due;
    missed += edge.missed;
  }
  EXPECT_LT(4 * missed, due);
}

TEST(FullCore, ADeadRelaysEdgesCostTheSurvivorsOwnNothing) {
  EXPECT_GE(edges_that_missed_nothing({"region.eu.relays=2", "source.uplink_mbps=28",
                                       R"(fault=[{at_s=2,do="kill",node="eu-relay-0"}])"}),
            15);
}

}  // namespace
}  // namespace lockstep::lab
