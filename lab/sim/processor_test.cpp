#include "lab/sim/processor.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "core/base/random.h"
#include "lab/sim/simulation.h"

namespace lockstep::lab {
namespace {

/// Three feeds of 1.5 Mbps at 60 fps, which take 4 to 5% of a source's or an edge's core.
World three_feeds(const std::string& assignment) {
  return World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/found/feeds-on-a-thin-line.toml",
                             {"seconds=3", "fault=", assignment}));
}

TEST(Processor, ASourcePaysWhatARealOneDoesForAFeed) {
  SimulatedProcessor processor(three_feeds("source.core_speed=1"), 0);
  for (int frame = 0; frame < 60; ++frame) processor.take_in_frame(1'000'000 / 60);
  EXPECT_NEAR(to_ms(processor.end_turn()), 19, 1);
  EXPECT_EQ(processor.end_turn(), 0ns);
}

TEST(Processor, ThreadsShareFramesButDoNotSplitOne) {
  SimulatedProcessor processor(three_feeds("source={region='a', core_speed=1, threads=4}"), 0);
  for (int frame = 0; frame < 60; ++frame) processor.take_in_frame(1'000'000 / 60);
  EXPECT_NEAR(to_ms(processor.end_turn()), 19.0 / 4, 0.25);
  processor.take_in_frame(1'000'000);
  EXPECT_NEAR(to_ms(processor.end_turn()), 4.4, 0.1);
}

TEST(Processor, OnlyOneThatIsTooSlowCostsFrames) {
  for (const std::string key : {"source.core_speed", "region.b.edge_core_speed"}) {
    const Report fast = simulate(three_feeds(key + "=1"));
    EXPECT_TRUE(fast.promises_kept()) << to_text(fast);
    EXPECT_GT(simulate(three_feeds(key + "=0.03")).missed, 100) << key;
  }
}

TEST(Processor, ASourceThatIsTooSlowForAllFeedsKeepsTheFirstWhole) {
  for (const int seed : {2, 4, 6}) {
    Random random(seed);
    const std::string speed = fmt::format("source.core_speed={}", random.between(0.028, 0.042));
    const Report report = simulate(
        World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/found/feeds-on-a-thin-line.toml",
                            {"fault=", speed, fmt::format("seed={}", seed)})));
    EXPECT_EQ(report.feeds.front().not_played, 0) << speed << '\n' << to_text(report);
    EXPECT_GT(report.feeds.back().not_played, 400) << speed;
  }
}

TEST(Processor, ASourceReceivesNoMoreThanItsDownlinkCarries) {
  EXPECT_TRUE(simulate(three_feeds("source.downlink_mbps=10")).promises_kept());
  EXPECT_GT(simulate(three_feeds("source.downlink_mbps=0.01")).missed, 0);
}

}  // namespace
}  // namespace lockstep::lab
