#include "lab/check/reach.h"

#include <gtest/gtest.h>

namespace lockstep::lab {
namespace {

/// Milliseconds to spare for a frame captured at 10 s. The source is 500 ms from the edge, and 200
/// by way of the relay.
std::optional<double> spare_ms(const std::string& faults, const std::string& lines = "1") {
  const World world(parse_scenario(
      R"(
    seconds = 20
    latency_ms = 1200
    feed = { mbps = 1, fps = 30, keyframe_every = 15, keyframe_weight = 6, size_spread = 0.3 }
    source = { region = "a" }
    region = [{ name = "a", relays = 0, edges = 0 }, { name = "b", relays = 1, edges = 0 },
              { name = "c", relays = 0, edges = 1 }]
    path = [{ between = ["a", "a"] }, { between = ["b", "b"] }, { between = ["c", "c"] },
            { between = ["a", "b"] }, { between = ["b", "c"] }, { between = ["a", "c"] }])",
      "detour",
      {"path.*.rtt_ms=200", "path.5.rtt_ms=1000", "path.*.loss=0", "path.*.jitter_ms=0",
       "region.c.edge_lines=" + lines, "fault=[" + faults + "]"}));
  const Record record{.world = &world,
                      .slots = {{.by_encoder = {Slot::Sent{.time = at_second(10), .size = 1}}}},
                      .faults = world.faults()};
  const auto spare = Reach(record).time_to_spare(world.first_edge(), 0);
  return spare ? std::optional(std::round(to_ms(*spare))) : std::nullopt;
}

TEST(Reach, TakesTheQuickestChainThatIsOpen) {
  EXPECT_EQ(spare_ms(""), 1000);
  EXPECT_EQ(spare_ms("{at_s=10.05, do='kill', node='b-relay-0'}"), 700);
  EXPECT_EQ(spare_ms("{at_s=9, for_s=1.2, do='pause', node='b-relay-0'}"), 900);
  EXPECT_EQ(spare_ms("{at_s=9, for_s=1.9, do='line_down', line=0, node='source'}"), 100);
}

TEST(Reach, FindsNoPathThroughADropoutThatOutlastsTheLatency) {
  const std::string dropout = "{at_s=10.1, for_s=2, do='line_down', line=0, node='c-edge-0'}";
  EXPECT_EQ(spare_ms(dropout), std::nullopt);
  EXPECT_EQ(spare_ms(dropout, "2"), 1000);
  EXPECT_EQ(spare_ms("{at_s=11.1, for_s=0.2, do='stall', node='c-edge-0'}"), std::nullopt);
  EXPECT_EQ(spare_ms("{at_s=9, for_s=1.1, do='mute', node='source'},"
                     "{at_s=10.05, for_s=0.1, do='kill', node='source'}"),
            std::nullopt);
}

}  // namespace
}  // namespace lockstep::lab
