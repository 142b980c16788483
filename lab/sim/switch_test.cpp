#include <gtest/gtest.h>

#include "lab/sim/test_seeds.h"

namespace lockstep::lab {
namespace {

TEST(Switches, AreOnTheSameFrameAtEverySiteUnderLossWhileRelaysDie) {
  for (int seed = 1; seed <= seeds_to_run(2); ++seed) {
    const Report report = simulate(
        World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/switches.toml",
                            {"seed=" + std::to_string(seed), "feed.mbps=2", "region.*.edges=2"})));
    EXPECT_TRUE(report.promises_kept()) << to_text(report);
    EXPECT_EQ(report.missed, 0U);
    ASSERT_EQ(report.switches.size(), 4U);
    EXPECT_EQ(report.switches.back().edges, 12U);
    for (const SwitchReport& order : report.switches) EXPECT_EQ(order.cut_together, order.edges);
  }
}

TEST(Switches, HoldAtAnEdgeThatRebootsWithAnEmptyDisk) {
  const Report report = simulate(
      World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/switches.toml",
                          {"seconds=18", "feed.mbps=1", "region.*.edges=2",
                           R"(fault=[{ at_s = 1, do = "switch", node = "*", feed = "studio" },
                 { at_s = 10, do = "kill", node = "a?-edge-0", for_s = 2 }])"})));
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
}

TEST(Switches, HoldAtAnEdgeThatWasCutOffMeanwhile) {
  const Report report = simulate(
      World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/found/switch-while-cut-off.toml")));
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
}

TEST(Switches, HoldWhereTheFeedIsBackBeforeTheLog) {
  for (int seed = 1; seed <= seeds_to_run(4); ++seed) {
    const Report report = simulate(
        World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/found/switch-out-of-touch.toml",
                            {"seed=" + std::to_string(seed)})));
    EXPECT_TRUE(report.promises_kept()) << to_text(report);
    EXPECT_EQ(report.switches.size(), 1U);
  }
}

}  // namespace
}  // namespace lockstep::lab
