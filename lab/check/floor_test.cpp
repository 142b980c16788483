#include "lab/check/floor.h"

#include <gtest/gtest.h>

namespace lockstep::lab {
namespace {

/// 50 frames a second of 125 kB each. The source is 500 ms from the edge, and 200 by the relay.
Floor floor_with(const std::vector<std::string>& changes) {
  std::vector<std::string> overrides{"path.*.rtt_ms=200", "path.5.rtt_ms=1000", "path.*.loss=0",
                                     "path.*.jitter_ms=0"};
  overrides.insert(overrides.end(), changes.begin(), changes.end());
  const World world(parse_scenario(R"(
    seconds = 20
    latency_ms = 1200
    feed = { mbps = 50, fps = 50, keyframe_every = 1, keyframe_weight = 1, size_spread = 0 }
    source = { region = "a" }
    region = [{ name = "a", relays = 0, edges = 0 }, { name = "b", relays = 1, edges = 0 },
              { name = "c", relays = 0, edges = 1 }]
    path = [{ between = ["a", "a"] }, { between = ["b", "b"] }, { between = ["c", "c"] },
            { between = ["a", "b"] }, { between = ["b", "c"] }, { between = ["a", "c"] }])",
                                   "detour", overrides));
  const Record record{.world = &world,
                      .slots = {{.by_encoder = {Slot::Sent{.size = 125'000}}}},
                      .faults = world.faults()};
  return floor_of(record, {0, 1}).value_or(Floor{});
}

TEST(Floor, IsTheQuickestWayAndTheWaitForTheFramesEnd) {
  EXPECT_NEAR(floor_with({}).latency_ms, 200 + 20 - 8, 0.01);
  EXPECT_NEAR(floor_with({"path.*.jitter_ms=2"}).latency_ms, 200 + 20 + 13.82 - 8, 0.01);
}

TEST(Floor, GoesRoundARelayThatDies) {
  EXPECT_NEAR(floor_with({"fault=[{at_s=5, for_s=1, do='kill', node='b-relay-0'}]"}).latency_ms,
              500 + 20 - 8, 0.01);
}

TEST(Floor, CountsAFramesTimeOnTheThinnestUplink) {
  EXPECT_NEAR(floor_with({"source.uplink_mbps=10"}).latency_ms, 200 + 100 - 8, 0.01);
  EXPECT_NEAR(floor_with({"region.b.relay_uplink_mbps=2"}).latency_ms, 500 + 20 - 8, 0.01);
}

TEST(Floor, CountsACopyForEveryEdge) {
  const Floor floor =
      floor_with({"region.c.edges=10", "source.uplink_mbps=50", "region.b.relay_uplink_mbps=50"});
  EXPECT_NEAR(floor.latency_ms, 200 + 100 - 8, 0.01);
}

TEST(Floor, PaysForBurstsAllTheTimeWhereNobodyCanAsk) {
  const auto wire_at = [](const std::string& latency) {
    return floor_with({"latency_ms=" + latency, "path.*.loss=0.1",
                       "path.*.burst={loss=0.3, ms=500, every_s=19.5}"})
        .wire;
  };
  EXPECT_NEAR(wire_at("1200").value_or(0), 1.039 / 0.895, 0.001);
  EXPECT_NEAR(wire_at("300").value_or(0), 1.039 / 0.7, 0.001);
  EXPECT_EQ(wire_at("200"), std::nullopt);
}

}  // namespace
}  // namespace lockstep::lab
