#include "lab/check/outages.h"

#include <gtest/gtest.h>

namespace lockstep::lab {
namespace {

/// For how long an edge of a feed with two encoders is excused, when the source suffers `fault`.
Duration excused_by(const std::string& fault, NodeIndex leader = 0) {
  const World world(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/two-encoders.toml",
                                  {"fault=[{at_s=10, for_s=5, node='source', " + fault + "}]"}));
  Record record{
      .world = &world, .nodes = std::vector<NodeRecord>(world.size()), .faults = world.faults()};
  record.nodes[leader].leads = {kNodesStart};
  const auto outages = find_outages(record);
  Duration excused{};
  for (const Outage& outage : outages.back()) excused += outage.end - outage.begin + outage.grace;
  return excused;
}

TEST(Outages, ACutExcusesACutOverOnlyIfItLeavesTheSourceNoLink) {
  EXPECT_GT(excused_by("do='isolate'"), 0ns);
  EXPECT_EQ(excused_by("do='cut', peer='*'"), excused_by("do='isolate'"));
  EXPECT_EQ(excused_by("do='cut', peer='standby'"), 0ns);
  EXPECT_EQ(excused_by("do='cut', peer='eu'"), 0ns);
}

TEST(Outages, StallsDropoutsAndLinesOfEnoughRoomExcuseNothing) {
  EXPECT_EQ(excused_by("do='stall'"), 0ns);
  EXPECT_EQ(excused_by("do='line_down', line=0"), 0ns);
  const auto throttled = [](const std::string& mbps) {
    const World world(
        load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/one-path.toml",
                      {"fault=[{at_s=1, do='throttle', node='af-edge-0', mbps=" + mbps + "}]"}));
    return find_outages({.world = &world, .faults = world.faults()}).back().size();
  };
  EXPECT_EQ(throttled("11.2"), 0);
  EXPECT_EQ(throttled("11.1"), 1);
}

TEST(Outages, TheFailureOfASourceThatOnlyFollowsExcusesNothing) {
  EXPECT_GT(excused_by("do='kill'", 0), 0ns);
  EXPECT_EQ(excused_by("do='kill'", 1), 0ns);
}

}  // namespace
}  // namespace lockstep::lab
