#include "core/clock/steering.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

class SteeringTest : public testing::Test, public EventSink {
 protected:
  void report(Event /*event*/) override {}

  [[nodiscard]] Vote edge_says(Duration offset) const {
    return {.mapping = {now, offset, 0}, .standing = ClockStanding::kSolved, .sure = true};
  }
  [[nodiscard]] Vote server_says(Duration offset) const {
    Vote vote = edge_says(offset);
    vote.from_server = vote.from_parent = true;
    return vote;
  }
  /// Offers the same votes for a second.
  void consult(const std::vector<Vote>& votes) {
    for (int tick = 0; tick < 20; ++tick) steering.consult(now += 50ms, votes);
  }
  [[nodiscard]] Duration target() const { return steering.output().target().offset; }

  LocalTime now{10s};
  Steering steering{*this};
};

TEST_F(SteeringTest, TheParentIsEnoughToLockButOneEdgeIsNot) {
  consult({edge_says(1s)});
  EXPECT_TRUE(steering.has_mapping());
  EXPECT_FALSE(steering.locked(now));
  consult({server_says(2s)});
  EXPECT_TRUE(steering.locked(now));
  EXPECT_EQ(target(), 2s);
}

TEST_F(SteeringTest, NeighboursThatDisagreeLockNobody) {
  consult({server_says(0s), server_says(10ms)});
  EXPECT_FALSE(steering.locked(now));
}

TEST_F(SteeringTest, OnlyAMajorityMovesALockedNode) {
  steering.apply(now, {}, 0s);
  consult({server_says(350ms)});
  consult({edge_says(350ms), edge_says(350ms), edge_says(0ms), edge_says(0ms)});
  EXPECT_EQ(target(), 0ms);
  consult({edge_says(5ms), edge_says(5ms), edge_says(0ms)});
  EXPECT_EQ(target(), 5ms);
}

TEST_F(SteeringTest, NeighboursNeverMoveTheSourceThatFoundedTheTimeline) {
  steering.found(now, {now, 0s, 0});
  steering.set_leading(now, true);
  consult({server_says(350ms), edge_says(350ms)});
  EXPECT_EQ(target(), 0ms);
}

TEST_F(SteeringTest, ASolutionThatMayBeAsWrongAsTheClockMovesItOnlySlowly) {
  steering.apply(now, {}, 1s);
  now += 1s;
  steering.apply(now, {.mapping = {now, 20ms, 0}, .estimated_error = 45ms}, 1s);
  const LocalTime later = now + 1s;
  EXPECT_TRUE(steering.locked(now));
  EXPECT_NEAR(to_ms(steering.output().to_feed(later).time_since_epoch() - later.time_since_epoch()),
              1, 0.01);
  EXPECT_GE(steering.status(later).guaranteed_error, 18ms);
}

TEST_F(SteeringTest, AFixLocksANodeThatNoSinglePathIsSureOf) {
  Vote searching = server_says(30ms);
  searching.sure = false;
  consult({searching});
  EXPECT_FALSE(steering.locked(now));
  steering.consult(now, {searching}, Bracket::Fix{.offset = 2ms});
  EXPECT_TRUE(steering.locked(now + 50ms));
  EXPECT_EQ(target(), 2ms);
}

TEST_F(SteeringTest, ASourceThatLeadsUnlockedStatesHowWrongItMayBe) {
  Vote searching = edge_says(0ms);
  searching.sure = false;
  searching.guaranteed_error = 40ms;
  consult({searching});
  steering.set_leading(now, true);
  EXPECT_EQ(steering.status(now).estimated_error, 40ms);
}

TEST_F(SteeringTest, ALargeStepBackWaitsForFeedTimeToCatchUp) {
  steering.apply(now, {}, 1s);
  const FeedTime reached = steering.output().to_feed(now);
  steering.apply(now, {.mapping = {now, -40ms, 0}}, 1s);
  EXPECT_FALSE(steering.locked(now + 39ms));
  EXPECT_TRUE(steering.locked(now + 40ms));
  EXPECT_EQ(steering.output().to_feed(now + 40ms), reached);
}

}  // namespace
}  // namespace lockstep
