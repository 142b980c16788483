#include "core/pull/lowest_latency.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

Duration lowest(const Way& way) {
  return lowest_latency(way, {.age = Millis16{17}, .bits_per_second = 8e6}, 150'000);
}

TEST(LowestLatency, AWidePathNeedsLittleMoreThanItTakes) {
  EXPECT_EQ(lowest({.age = 20ms, .round = 26ms}), 32ms);
  EXPECT_EQ(lowest({.age = 220ms, .round = 400ms, .loses = true}), 232ms);
}

TEST(LowestLatency, AKeyframeHasToPassTheNarrowestPlace) {
  EXPECT_EQ(lowest({.age = 50ms, .round = 65ms, .line_bps = 12e6}), 212ms);
  EXPECT_EQ(lowest({.age = 50ms, .round = 65ms, .uplink_bps = 12e6}), 232ms - 17ms);
}

TEST(LowestLatency, TheWorstJitterCountsUnlessAKeyframeOnAnUplinkTakesLonger) {
  EXPECT_EQ(lowest({.age = 50ms, .jitter = 20ms}), 82ms);
  EXPECT_EQ(lowest({.age = 50ms, .jitter = 20ms, .uplink_bps = 12e6}), 232ms - 17ms);
}

TEST(LowestLatency, ALineWithNoRoomForParityNeedsARoundOfRepair) {
  const Way thin{.age = 160ms, .round = 300ms, .loses = true, .line_bps = 12e6};
  EXPECT_GT(lowest(thin), thin.age + thin.round + 100ms);
}

}  // namespace
}  // namespace lockstep
