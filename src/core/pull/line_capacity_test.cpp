#include "core/pull/line_capacity.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

constexpr double kFeedBps = 8.6e6;
constexpr Path kPath{node_id("relay")};

class LineCapacityTest : public testing::Test {
 protected:
  LineCapacityTest() { steps(50, 9, 0.05, 0ms); }

  /// Steps of 100 ms in which so many Mbps come through.
  void steps(int count, double mbps, double loss, Duration queue,
             std::optional<Path> only_path = {}) {
    const double received = mbps * 10;
    for (int step = 0; step < count; ++step) {
      now += 100ms;
      capacity.observe(now,
                       {{received / (1 - loss), received, mbps * 12'500, queue, queue + 5ms},
                        100ms,
                        50ms,
                        only_path,
                        gauged},
                       kFeedBps);
    }
  }
  [[nodiscard]] double limit_mbps() const { return capacity.limit(kFeedBps).value_or(0) / 1e6; }

  LocalTime now{};
  std::optional<LineCapacity::Limit> gauged;
  LineCapacity capacity;
};

TEST_F(LineCapacityTest, AGaugedLineHasALimitBeforeItIsFull) {
  gauged = {20e6, kPath};
  steps(1, 9, 0.05, 0ms);
  EXPECT_NEAR(limit_mbps(), 20 / 0.95, 0.5);
  EXPECT_FALSE(capacity.only_seen_on());
  gauged = {1e9, kPath};
  steps(1, 9, 0.05, 0ms);
  EXPECT_EQ(limit_mbps(), 0);
}

TEST_F(LineCapacityTest, OneServerThatIsGaugedTooThinDoesNotStarveTheOthers) {
  gauged = {4e6, kPath};
  steps(1, 4, 0.05, 0ms);
  EXPECT_EQ(capacity.only_seen_on(), kPath);
}

TEST_F(LineCapacityTest, ABurstIsNoLimit) {
  steps(8, 7, 0.32, 0ms);
  EXPECT_EQ(limit_mbps(), 0);
}

TEST_F(LineCapacityTest, LossWithAQueueIsALimitAtWhatCameThrough) {
  steps(20, 6, 0.4, 50ms);
  EXPECT_GT(limit_mbps(), 6);
  EXPECT_LT(limit_mbps(), 7.2);
}

TEST_F(LineCapacityTest, APolicerIsFoundWithoutAQueue) {
  steps(4, 12, 0.7, 0ms);
  EXPECT_NEAR(limit_mbps(), 12, 1);
}

TEST_F(LineCapacityTest, LossThatSlowingDownDoesNotLessenIsRandom) {
  steps(4, 12, 0.5, 0ms);
  ASSERT_GT(limit_mbps(), 0);
  steps(10, 6, 0.5, 0ms);
  EXPECT_EQ(limit_mbps(), 0);
}

TEST_F(LineCapacityTest, JitterIsNoQueueEvenInABurst) {
  Random random(1);
  for (int step = 0; step < 200; ++step) steps(1, 9, 0.05, from_ms(random.between(0, 50)));
  for (int step = 0; step < 5; ++step) steps(1, 7, 0.3, from_ms(random.between(0, 50)));
  EXPECT_EQ(limit_mbps(), 0);
}

TEST_F(LineCapacityTest, ALimitIsForgottenWhenTheLineNoLongerShowsIt) {
  steps(20, 6, 0.4, 50ms);
  steps(400, 9, 0.05, 0ms);
  EXPECT_EQ(limit_mbps(), 0);
}

TEST_F(LineCapacityTest, ALimitThatStarvesTheFeedGoesWhenTheGapsShowAWiderLine) {
  gauged = {0.5e6, kPath};
  steps(20, 0.4, 0.9, 200ms);
  ASSERT_LT(limit_mbps(), 0.6);
  gauged = {1e9, kPath};
  steps(1, 0.4, 0, 0ms);
  EXPECT_EQ(limit_mbps(), 0);
}

TEST_F(LineCapacityTest, ALimitThatLetsTooLittleThroughToMeasureStillAges) {
  gauged = {0.15e6, kPath};
  steps(20, 0.1, 0.9, 200ms);
  ASSERT_LT(limit_mbps(), 0.2);
  for (int step = 0; step < 12 && limit_mbps() > 0; ++step) {
    const double bytes = limit_mbps() * 1e6 / 16;
    capacity.observe_trickle(now += 500ms, {{5, 5, bytes, 0ms, 0ms}, 500ms, 50ms}, kFeedBps);
  }
  EXPECT_TRUE(limit_mbps() == 0 || limit_mbps() > 8) << limit_mbps();
}

TEST_F(LineCapacityTest, ALimitBindsOnlyItsPathUntilAnotherServersPacketsMeetIt) {
  steps(3, 4, 0.5, 50ms, kPath);
  EXPECT_EQ(capacity.only_seen_on(), kPath);
  steps(1, 4, 0.5, 50ms, Path{node_id("other")});
  EXPECT_EQ(capacity.only_seen_on(), std::nullopt);
}

}  // namespace
}  // namespace lockstep
