#include "core/clock/bracket.h"

#include <gtest/gtest.h>

#include <functional>

#include "core/base/random.h"

namespace lockstep {
namespace {

using Before = Bound::Before;
/// How long a packet to or from a peer waits, in ms, at a time in seconds.
using Wait = std::function<double(double, int)>;

Wait steady(double ms) {
  return [ms](double, int) { return ms; };
}
Wait rising(double ms, double each_second) {
  return [=](double second, int) { return ms + (second * each_second); };
}

/// The true offset is zero.
class BracketTest : public testing::Test {
 protected:
  /// Probes until the bracket gives an offset, in ms, or `limit` has passed.
  std::optional<double> probe(const Wait& inward, const Wait& outward, Duration limit) {
    bracket = {};
    for (LocalTime now{}; now.time_since_epoch() < limit; now += 40ms) {
      const double second = to_seconds(now.time_since_epoch());
      for (int peer = 0; peer < peers; ++peer) {
        bracket.add(now, static_cast<NodeId>(peer),
                    {{-from_ms(inward(second, peer) + random.exponential(jitter)),
                      inward_before,
                      {},
                      height},
                     {from_ms(outward(second, peer) + random.exponential(jitter)),
                      outward_before,
                      {},
                      height + outward_queue}});
      }
      reading = bracket.read(now, NodeId{0});
      if (reading && reading->fix.doubt <= 5ms) return to_ms(reading->fix.offset);
    }
    return std::nullopt;
  }

  [[nodiscard]] bool rules_out(Duration offset) const {
    return !reading || abs(offset - reading->gap.offset) > reading->gap.doubt + 10ms;
  }

  Random random{1};
  int peers = 5;
  double jitter = 1;
  Before inward_before = Before::kNoQueue;
  Before outward_before = Before::kNoQueue;
  /// Of both directions, as the peers last saw them.
  Duration height{};
  /// What they saw on top of that.
  Duration outward_queue{};
  Bracket bracket;
  std::optional<Bracket::Reading> reading;
};

TEST_F(BracketTest, TheDirectionThatDoesNotWanderGivesTheTime) {
  EXPECT_NEAR(probe(rising(60, 10), steady(0), 1s).value_or(99), 0, 1);
  EXPECT_NEAR(probe(steady(0), rising(60, 10), 1s).value_or(99), 0, 1);
  peers = 1;
  EXPECT_NEAR(probe(steady(0), rising(60, 10), 1s).value_or(99), 0, 1);
}

TEST_F(BracketTest, AQueueAtRestIsToldOnlyByWhatThePeersRemember) {
  EXPECT_EQ(probe(steady(0), steady(60), 20s), std::nullopt);
  inward_before = Before::kTheClearOne;
  outward_before = Before::kQueued;
  EXPECT_NEAR(probe(steady(0), steady(60), 1s).value_or(99), 0, 1);
}

TEST_F(BracketTest, ARouteThatStepsEvenlyIsTakenToHaveDoneSoAgain) {
  EXPECT_EQ(probe(steady(20), steady(20), 5s), std::nullopt);
  inward_before = outward_before = Before::kSteppedEvenly;
  EXPECT_NEAR(probe(steady(15), steady(15), 1s).value_or(99), 0, 1);
}

TEST_F(BracketTest, AQueueAtRestThatIsLongerThanAnyStepIsNotTakenForOne) {
  inward_before = outward_before = Before::kSteppedEvenly;
  EXPECT_EQ(probe(steady(100), steady(0), 5s), std::nullopt);
}

TEST_F(BracketTest, AStepOfOneDirectionDoesNotMakeTheOtherClear) {
  const Wait stepping = [](double second, int) { return second < 5 ? 40 : 20; };
  EXPECT_EQ(probe(stepping, steady(30), 8s), std::nullopt);
}

TEST_F(BracketTest, NorDoesOneThatLeavesItAsLongAtEitherLevel) {
  for (const double step_ms : {-20, -5, 5, 20}) {
    for (const double at : {0.5, 1.0, 2.0, 4.0}) {
      const Wait stepping = [=](double second, int) { return second < at ? 50 : 50 + step_ms; };
      EXPECT_EQ(probe(stepping, steady(50), 9s), std::nullopt) << step_ms << " at " << at;
    }
  }
}

TEST_F(BracketTest, ADirectionThatWasLastSeenHighIsClearOnlyIfTheRoundTripLeavesNoRoomForThat) {
  inward_before = outward_before = Before::kQueued;
  height = 40ms;
  EXPECT_EQ(probe(steady(40), rising(100, 10), 9s), std::nullopt);
  EXPECT_NEAR(probe(steady(0), rising(20, 10), 3s).value_or(99), 0, 1);
}

TEST_F(BracketTest, ADirectionThatNeverMovedIsWhereItWasLastSeenOnceTheOthersQueueHasGone) {
  inward_before = outward_before = Before::kQueued;
  height = 40ms;
  for (const double climb : {0, 10}) {
    const Wait ending = [=](double second, int) { return second < 8 ? 90 + (second * climb) : 24; };
    EXPECT_EQ(probe(steady(40), ending, 28s), std::nullopt);
    EXPECT_NEAR(probe(steady(40), ending, 35s).value_or(99), 0, 1) << climb;
  }
}

TEST_F(BracketTest, AQueueAsLongAsARouteThatHasGoneGivesNoLock) {
  inward_before = outward_before = Before::kQueued;
  height = 40ms;
  outward_queue = 90ms;
  EXPECT_EQ(probe(steady(0), steady(80), 40s), std::nullopt);
}

TEST_F(BracketTest, AQueueThatHasGoneUnseenGivesNoQuickLock) {
  inward_before = outward_before = Before::kQueued;
  height = 40ms;
  outward_queue = 90ms;
  EXPECT_EQ(probe(steady(40), steady(40), 20s), std::nullopt);
}

TEST_F(BracketTest, TheQueueThatIsLeftOfTwoIsNoRoute) {
  inward_before = outward_before = Before::kQueued;
  height = outward_queue = 40ms;
  EXPECT_EQ(probe(steady(0), steady(80), 40s), std::nullopt) << "as long as it was";
  outward_queue = 90ms;
  EXPECT_EQ(probe(steady(0), steady(100), 40s), std::nullopt) << "too long for an even route";
}

TEST_F(BracketTest, QueuesThatComeToRestUnevenlyAreNoRoute) {
  inward_before = outward_before = Before::kQueued;
  height = 100ms;
  const Wait easing = [](double second, int) { return second < 8 ? 130 + (second * 10) : 120; };
  EXPECT_EQ(probe(steady(180), easing, 40s), std::nullopt);
}

TEST_F(BracketTest, OnePacketBelowAQueueAtRestShowsThatItIsNoFloor) {
  const Wait filling = [](double second, int peer) { return second == 0 && peer == 0 ? 0 : 160; };
  EXPECT_EQ(probe(filling, rising(60, 30), 5s), std::nullopt);
}

TEST_F(BracketTest, OfTwoQueuesTheSlowerIsNotTakenForAClearDirection) {
  inward_before = outward_before = Before::kQueued;
  EXPECT_EQ(probe(rising(140, 6), rising(35, 2), 20s), std::nullopt);
}

TEST_F(BracketTest, HeavyJitterDoesNotPassAnUploadOffAsAClearDirection) {
  jitter = 20;
  for (int restart = 0; restart < 200; ++restart) {
    // The edge's own catch-up fills the other direction for a while.
    const Wait catching_up = [](double second, int) { return second < 0.8 ? 60 * second : 0; };
    ASSERT_NEAR(probe(catching_up, rising(57, 8), 10s).value_or(99), 0, 4) << restart;
  }
}

TEST_F(BracketTest, JitterOnALongerRouteDoesNotMakeOneDirectionClear) {
  jitter = 0.3;
  for (const double most_ms : {5, 10, 20}) {
    int wrong = 0;
    for (std::uint64_t restart = 0; restart < 300; ++restart) {
      // The line's own jitter is the same on all paths, and lasts for a few probes.
      const auto longer = [&](std::uint64_t way) -> Wait {
        return [=](double second, int) {
          const auto turn = static_cast<std::uint64_t>(second * 12);
          return 30 + Random(mix(mix((2 * restart) + way) + turn)).between(0, most_ms);
        };
      };
      wrong += probe(longer(0), longer(1), 3s) ? 1 : 0;
    }
    EXPECT_EQ(wrong, 0) << most_ms;
  }
}

TEST_F(BracketTest, AShortDipOfTheQueueIsEnough) {
  const Wait dipping = [](double second, int) { return second > 0.2 && second < 0.3 ? 0 : 40; };
  EXPECT_NEAR(probe(dipping, steady(0), 400ms).value_or(99), 0, 2);
}

TEST_F(BracketTest, OnePeerCannotMoveIt) {
  const Wait lying = [](double, int peer) { return peer == 0 ? 0 : 60; };
  EXPECT_NEAR(probe(steady(0), lying, 5s).value_or(0), 0, 1);
  const Wait early = [](double, int peer) { return peer == 0 ? -500 : 0; };
  EXPECT_NEAR(probe(steady(0), early, 1s).value_or(99), 0, 2);
  EXPECT_FALSE(rules_out(0ms));
}

TEST_F(BracketTest, ItRulesOutOnlyWhatWouldPutPacketsBelowAFloor) {
  probe(steady(80), steady(0), 500ms);
  EXPECT_TRUE(rules_out(40ms));
  EXPECT_FALSE(rules_out(-40ms));
  EXPECT_TRUE(rules_out(-100ms));
}

}  // namespace
}  // namespace lockstep
