#include "core/clock/estimate.h"

#include <gmock/gmock.h>

#include "core/clock/votes.h"

namespace lockstep {
namespace {

class EstimateTest : public testing::Test, public EventSink {
 protected:
  void report(Event event) override {
    told.emplace_back(event.name);
    last_said = event.message;
  }

  [[nodiscard]] Measurement says(Duration offset, Duration error = 1ms) const {
    return {.mapping = {now, offset, 0}, .error = error, .guaranteed_error = error, .drift = 0};
  }
  [[nodiscard]] Vote edge_says(Duration offset) const { return {says(offset)}; }
  [[nodiscard]] Vote parent_says(Duration offset) const { return {says(offset), true, true}; }
  void offer(const Measurement& measured) {
    estimate.weigh(now, measured, "a test");
    now += 10ms;
  }
  [[nodiscard]] Duration target() const { return estimate.output().target().offset; }

  LocalTime now{10s};
  std::vector<std::string> told;
  std::string last_said;
  Estimate estimate{*this};
};

TEST_F(EstimateTest, OnlyASmallErrorLocks) {
  offer(says(20ms, 21ms));
  EXPECT_TRUE(estimate.has_mapping());
  EXPECT_FALSE(estimate.locked(now));
  offer(says(3ms, 5ms));
  EXPECT_TRUE(estimate.locked(now));
  EXPECT_EQ(target(), 3ms);
}

TEST_F(EstimateTest, NoSolutionStepsALeaderWhoseEncoderAndNeighboursAgree) {
  estimate.take(now, says(0ms, 100ms), "its encoder");
  estimate.note_encoder_agrees();
  estimate.set_leading(true);
  offer(says(1ms, 5ms));
  ASSERT_TRUE(estimate.locked(now));
  EXPECT_FALSE(estimate.weigh_solution(now, says(36ms)));
  EXPECT_TRUE(estimate.weigh_solution(now, says(3ms)));
  EXPECT_EQ(target(), 3ms);

  offer(says(50ms));
  EXPECT_EQ(target(), 50ms);
  EXPECT_TRUE(estimate.weigh_solution(now, says(36ms)));
}

TEST_F(EstimateTest, AClockThatUnlocksBlamesSilenceOnlyIfNoPeerAnswers) {
  for (const bool peers_answer : {true, false}) {
    Measurement first = says(0ms, 4ms);
    first.drift = 100e-6;
    offer(first);
    for (; estimate.locked(now); now += 500ms) {
      if (peers_answer) estimate.check(now, says(0ms, 30ms));
    }
    estimate.review(now);
    EXPECT_THAT(last_said, testing::HasSubstr(peers_answer ? "may have drifted" : "cut off"));
  }
}

TEST_F(EstimateTest, TheParentIsEnoughToLockButOneEdgeIsNot) {
  offer(count_votes({edge_says(1s)}));
  EXPECT_FALSE(estimate.locked(now));
  offer(count_votes({parent_says(2s)}));
  EXPECT_TRUE(estimate.locked(now));
  EXPECT_EQ(target(), 2s);
}

TEST_F(EstimateTest, NeighboursThatDisagreeLockNobody) {
  offer(count_votes({parent_says(0s), edge_says(10ms)}));
  EXPECT_FALSE(estimate.locked(now));
}

TEST_F(EstimateTest, OnlyAMajorityMovesALockedNode) {
  offer(says(0ms));
  offer(count_votes({edge_says(350ms), edge_says(350ms), edge_says(0ms), edge_says(0ms)}));
  EXPECT_EQ(target(), 0ms);
  offer(count_votes({edge_says(5ms), edge_says(5ms), edge_says(0ms)}));
  EXPECT_EQ(target(), 5ms);
}

TEST_F(EstimateTest, AMeasurementThatMayBeAsWrongAsItDiffersMovesNothing) {
  offer(says(0ms));
  offer(says(20ms, 45ms));
  EXPECT_TRUE(estimate.locked(now));
  EXPECT_EQ(target(), 0ms);
}

TEST_F(EstimateTest, AGuessIsNoLockWhetherItLeadsOrGivesWay) {
  offer(says(0ms, 200ms));
  for (const bool leading : {true, false}) {
    estimate.set_leading(leading);
    estimate.review(now += 1s);
    EXPECT_FALSE(estimate.locked(now));
    EXPECT_GE(estimate.known(now).error, 200ms);
  }
}

TEST_F(EstimateTest, ALeadersGuessGivesWayOnlyToProofOrToALock) {
  offer(says(0ms, 30ms));
  estimate.set_leading(true);
  offer(says(16ms, 13ms));
  EXPECT_EQ(target(), 0ms);
  offer(says(100ms, 13ms));
  EXPECT_EQ(target(), 100ms);
  offer(says(103ms, 5ms));
  EXPECT_EQ(target(), 103ms);
}

TEST_F(EstimateTest, ItHoldsOverForAsLongAsPeersBearItOut) {
  offer(says(0ms));
  for (int second = 0; second < 300; ++second) estimate.check(now += 1s, says(50ms, 100ms));
  EXPECT_TRUE(estimate.locked(now + 15s));
  EXPECT_FALSE(estimate.locked(now + 30s));
  now += 30s;
  offer(says(50ms, 100ms));
  EXPECT_FALSE(estimate.locked(now));
}

TEST_F(EstimateTest, ARelockDoesNotCoverTheTimeBeforeIt) {
  offer(says(0ms));
  const LocalTime lapsed = now += 40s;
  offer(says(0ms));
  EXPECT_TRUE(estimate.locked(now));
  EXPECT_FALSE(estimate.locked(lapsed - 1ms));
}

TEST_F(EstimateTest, ALargeStepBackWaitsForFeedTimeToCatchUp) {
  offer(says(0ms));
  const FeedTime reached = estimate.output().to_feed(now);
  estimate.weigh(now, says(-40ms), "a test");
  EXPECT_FALSE(estimate.locked(now + 39ms));
  EXPECT_TRUE(estimate.locked(now + 40ms));
  EXPECT_EQ(estimate.output().to_feed(now + 40ms), reached);
}

TEST_F(EstimateTest, AnOscillatorThatKeepsJumpingIsNotPlayedByUntilItIsSteady) {
  for (int jump = 0; jump < 2; ++jump) {
    estimate.refute(now += 2s);
    offer(says(0ms));
  }
  EXPECT_FALSE(estimate.locked(now));
  EXPECT_THAT(told, testing::Contains("clock_unsteady"));
  now += 10s;
  offer(says(0ms));
  EXPECT_TRUE(estimate.locked(now));
}

}  // namespace
}  // namespace lockstep
