#include "core/fanout/rate_cap.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(RateCap, AnOverdraftDelaysWhatFollows) {
  RateCap cap;
  const LocalTime start{1h};
  EXPECT_GT(cap.allowance(start, 8e6, 0), 0);
  EXPECT_LT(cap.allowance(start + 1ms, 8e6, 30'000), 0);
  EXPECT_GT(cap.allowance(start + 30ms, 8e6, 30'000), 0);
}

/// A standby has had a small share for minutes, and has sent more than that in small messages.
TEST(RateCap, OldExcessDoesNotHoldUpATakeover) {
  RateCap cap;
  const LocalTime start{1h};
  cap.allowance(start, 0.3e6, 0);
  cap.allowance(start + 2min, 0.3e6, 15'000'000);
  EXPECT_GT(cap.allowance(start + 2min + 5ms, 80e6, 15'000'000), 0);
}

/// In milliseconds of the line, after a second in which nothing was sent.
double allowance_after(Duration held_up) {
  constexpr double kBps = 8e6;
  RateCap cap;
  const LocalTime start{1h};
  cap.allowance(start, kBps, 0);
  return cap.allowance(start + 1s, kBps, 0, held_up) / (RateCap::kShareUsed * kBps / 8) * 1000;
}

TEST(RateCap, KeepsTheAllowanceOfAStallUpToALinesQueue) {
  EXPECT_NEAR(allowance_after(0ms), 10, 0.01);
  EXPECT_NEAR(allowance_after(25ms), 35, 0.01);
  EXPECT_NEAR(allowance_after(1s), 50, 0.01);
}

}  // namespace
}  // namespace lockstep
