#include "core/source/leader_watch.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

constexpr Duration kStep = 10ms;
constexpr Epoch kEpoch = 7;
constexpr NodeId kRelay{1};
constexpr NodeId kEdge{2};

class LeaderWatchTest : public testing::Test {
 protected:
  LeaderWatchTest() { watch.follow(now, {kEpoch}, false); }

  /// Runs with our own input flowing until the source would lead, and returns how long that took.
  std::optional<Duration> run(Duration limit, const std::function<void()>& each_step) {
    for (const LocalTime start = now; now < start + limit; now += kStep) {
      watch.note_input(now);
      each_step();
      if (watch.reason_to_lead(now, situation)) return now - start;
    }
    return std::nullopt;
  }
  [[nodiscard]] Frontier live() const {
    const FeedTime time{now.time_since_epoch()};
    return {kEpoch, time, time};
  }
  void says(NodeId node, const Frontier& frontier) {
    watch.hear(now, {node, node == kEdge ? Role::kEdge : Role::kRelay, frontier, now - kStep});
  }
  /// Returns how far the feed came.
  Frontier play_for_a_second() {
    Frontier last;
    EXPECT_FALSE(run(1s, [&] {
      watch.observe(now, last = live());
      says(kRelay, last);
    }));
    return last;
  }

  LocalTime now{1h};
  LeaderWatch watch{now, false};
  LeaderWatch::Situation situation{.is_locked = true, .leader_has_input = true};
};

TEST_F(LeaderWatchTest, ARestartedSourceTakesTheTimeFromItsOnlyEdge) {
  situation = {.is_own_epoch = true, .has_time = true};
  EXPECT_EQ(run(4s, [&] { says(kEdge, {kEpoch}); }), 1200ms);
}

TEST_F(LeaderWatchTest, ARestartedSourceThatHearsOthersWaitsForALock) {
  situation = {.is_own_epoch = true, .has_time = true};
  EXPECT_FALSE(run(2900ms, [&] {
    says(kEdge, {kEpoch});
    says(kRelay, {kEpoch});
  }));
}

TEST_F(LeaderWatchTest, LeadsSoonAfterTheFramesStopAtAnotherNodeToo) {
  const Frontier last = play_for_a_second();
  EXPECT_EQ(run(1s, [&] { says(kRelay, last); }), 260ms);
}

TEST_F(LeaderWatchTest, AnInputThatComesInLumpsLeadsOnlyWhenTheLeadersLumpsStop) {
  for (const Duration apart : {280ms, 350ms, 1000ms}) {
    watch = LeaderWatch(now, false);
    watch.follow(now, {kEpoch}, false);
    Frontier last;
    const LocalTime start = now;
    const LocalTime stops = start + 20s;
    for (; now < stops + 10s && !watch.reason_to_lead(now, situation); now += kStep) {
      if ((now - start) % apart == 0ms) watch.note_input(now);
      // Two encoders' lumps drift past each other.
      if (now < stops && (now - start) % (apart + (2 * kStep)) == 0ms) last = live();
      last.beacon = live().beacon;
      watch.observe(now, last);
      says(kRelay, last);
    }
    EXPECT_GT(now, stops);
    EXPECT_LT(now, stops + 700ms + (3 * apart));
  }
}

TEST_F(LeaderWatchTest, TheWaitsForWordFromOthersAddUpAcrossHiccups) {
  for (const bool has_epoch : {false, true}) {
    watch = LeaderWatch(now, true);
    if (has_epoch) watch.follow(now, {kEpoch}, false);
    Duration awake{};
    for (; awake < 10s && !watch.reason_to_lead(now, situation); awake += kStep, now += kStep) {
      if (awake % 850ms == 100ms) {
        watch.note_freeze({now, now + 150ms});
        now += 150ms;
      }
      says(kRelay, {kEpoch});
    }
    EXPECT_NEAR(to_ms(awake), has_epoch ? 3000 : 2000, 20);
  }
}

TEST_F(LeaderWatchTest, ALongFreezeBeginsTheWaitAgainThoughAHiccupFollows) {
  watch = LeaderWatch(now, false);
  for (const Duration freeze : {5000ms, 100ms}) {
    EXPECT_FALSE(run(400ms, [] {}));
    watch.note_freeze({now, now + freeze});
    now += freeze;
  }
  EXPECT_EQ(run(2s, [] {}), 600ms);
}

TEST_F(LeaderWatchTest, ASourceThatRemembersTheFeedDoesNotStartAfreshWhileCutOff) {
  watch = LeaderWatch(now, false);
  situation = {.remembers_feed = true};
  EXPECT_FALSE(run(1min, [] {}));
  EXPECT_EQ(run(2s, [&] { says(kEdge, {}); }), 1s);
}

TEST_F(LeaderWatchTest, ANodeThatIsBehindAndStillGainingIsNotStarved) {
  Frontier behind = play_for_a_second();
  behind.capture -= 1s;
  EXPECT_FALSE(run(900ms, [&] {
    behind.capture += kStep;
    says(kRelay, behind);
  }));
  EXPECT_TRUE(run(120ms, [&] { says(kRelay, behind); }));
}

TEST_F(LeaderWatchTest, TheLeadersOwnProofOfALossNeedsOnlyANodeThatHears) {
  Frontier behind = play_for_a_second();
  EXPECT_FALSE(run(300ms, [&] { watch.observe(now, live()); }));
  situation.could_mend_loss = true;
  EXPECT_FALSE(run(300ms, [&] { watch.observe(now, live()); }));
  behind.capture += kStep;
  EXPECT_EQ(run(1s, [&] { says(kRelay, behind); }), 0ms);
}

TEST_F(LeaderWatchTest, LeadsOnceEveryRelayLacksMuchOfAFeedThatGoesOn) {
  play_for_a_second();
  situation.is_falling_behind = true;
  Frontier thin;
  const auto trickle = [&] {
    thin = {kEpoch, live().beacon, live().capture, thin.holes.value_or(Millis16{}) + Millis16{5}};
    watch.observe(now, thin);
    says(kRelay, thin);
  };
  EXPECT_EQ(run(2s, trickle), 510ms);
}

TEST_F(LeaderWatchTest, RelievesAThinLeaderOnlyWithRoomAndIsSlowToDisplaceOtherFeeds) {
  const auto says_that_it_lacks = [&] {
    const Frontier thin{kEpoch, live().beacon, live().capture, Millis16{800}};
    watch.observe(now, thin);
    says(kRelay, thin);
  };
  situation.is_falling_behind = true;
  situation.room = RoomToLead::kAtOthersCost;
  EXPECT_EQ(run(10s, says_that_it_lacks), 3s);
  situation.room = RoomToLead::kNone;
  EXPECT_FALSE(run(10s, says_that_it_lacks));
}

TEST_F(LeaderWatchTest, SucceedsADeadLeaderEvenWithoutRoom) {
  const Frontier last = play_for_a_second();
  situation.room = RoomToLead::kNone;
  EXPECT_TRUE(run(1s, [&] { says(kRelay, last); }));
}

TEST_F(LeaderWatchTest, DoesNotLeadForALackThatOneRelayDoesNotShare) {
  play_for_a_second();
  situation.is_falling_behind = true;
  EXPECT_FALSE(run(5s, [&] {
    const Frontier thin{kEpoch, live().beacon, live().capture, Millis16{800}};
    watch.observe(now, thin);
    says(NodeId{3}, {kEpoch, thin.beacon, thin.capture, Millis16{}});
    says(kRelay, thin);
  }));
}

TEST_F(LeaderWatchTest, HavingFailedItselfItJudgesNoSuccessorUntilTheFeedFlowsIn) {
  for (const bool is_flowing : {false, true}) {
    const auto says_that_it_lacks = [&] {
      says(kRelay, {kEpoch, live().beacon, live().capture, Millis16{800}});
    };
    now += 1s;
    says_that_it_lacks();
    watch.follow(now, {kEpoch}, true);
    watch.observe(now, live(), is_flowing);
    situation.is_falling_behind = true;
    EXPECT_EQ(run(10s, says_that_it_lacks), is_flowing ? 700ms : 5s);
  }
}

TEST_F(LeaderWatchTest, NeverLeadsWhileNobodyHearsIt) {
  const Frontier last = play_for_a_second();
  const LocalTime muted_at = now;
  EXPECT_FALSE(run(10s, [&] { watch.hear(now, {kRelay, Role::kRelay, last, muted_at}); }));
}

TEST_F(LeaderWatchTest, AServerThatHasTheFeedOutweighsAnyStarvedNode) {
  const Frontier last = play_for_a_second();
  EXPECT_FALSE(run(10s, [&] {
    says(kEdge, last);
    says(kRelay, live());
  }));
}

TEST_F(LeaderWatchTest, ANodeThatCannotHearHoldsOffNoTakeoverByWhatItSays) {
  for (const auto& [role, wait] :
       {std::pair{Role::kSource, 1300ms}, {Role::kRelay, 2900ms}, {Role::kEdge, 2900ms}}) {
    watch = LeaderWatch(now, false);
    watch.follow(now, {kEpoch}, /*gave_way=*/true);
    const LocalTime deaf_from = now;
    const auto led_after = run(10s, [&, deaf = role] {
      watch.hear(now, {NodeId{3}, deaf, live(), deaf_from});
      says(kRelay, {kEpoch});
    });
    EXPECT_GT(led_after, wait - 100ms);
    EXPECT_LT(led_after, wait);
  }
}

TEST_F(LeaderWatchTest, AFarLeaderIsNotDeafForHearingLastThatThisSourceIsBack) {
  const Frontier last = play_for_a_second();
  const LocalTime muted_at = now;
  const LocalTime back_at = now + 5s;
  EXPECT_FALSE(run(10s, [&] {
    watch.hear(now, {kEdge, Role::kEdge, last, now > back_at ? now - kStep : muted_at});
    watch.hear(now,
               {NodeId{3}, Role::kSource, live(), now > back_at + 700ms ? now - 700ms : muted_at});
  }));
}

TEST_F(LeaderWatchTest, AnEdgeThatClaimsTheFeedCannotHoldOffATakeover) {
  const Frontier last = play_for_a_second();
  EXPECT_TRUE(run(300ms, [&] {
    says(kEdge, live());
    says(kRelay, last);
  }));
}

TEST_F(LeaderWatchTest, HavingGivenWayItBelievesEdgesUntilTheyStopToo) {
  watch.follow(now, {kEpoch}, true);
  Frontier last;
  EXPECT_FALSE(run(10s, [&] {
    if (now.time_since_epoch() % 1s == 0s) says(kEdge, last = live());
    says(kRelay, {kEpoch});
  }));
  EXPECT_TRUE(run(300ms, [&] { says(kEdge, last); }));
}

TEST_F(LeaderWatchTest, FedEdgesAreNoReasonToLeaveTheLeadToOneThatMissedSlateOn) {
  watch.follow(now, {kEpoch}, true);
  EXPECT_FALSE(run(2s, [&] { says(kEdge, live()); }));
  situation.alone_holds_slate = true;
  EXPECT_TRUE(run(100ms, [&] { says(kEdge, live()); }));
}

TEST_F(LeaderWatchTest, ANewLeaderHasTimeToStartWhileItsBeaconsGoOn) {
  watch.follow(now, {kEpoch}, true);
  Frontier last;
  EXPECT_FALSE(run(3s, [&] { says(kEdge, last = {kEpoch, live().beacon}); }));
  EXPECT_EQ(run(1s, [&] { says(kEdge, last); }), 680ms - kStep);
}

TEST_F(LeaderWatchTest, ANewLeaderThatNeverSendsAFrameIsReplaced) {
  EXPECT_EQ(run(8s, [&] { says(kRelay, {kEpoch, live().beacon}); }), 6s);
}

TEST_F(LeaderWatchTest, ALeaderThatHasNoInputGetsNoExtraTimeToStart) {
  play_for_a_second();
  situation.leader_has_input = false;
  watch.follow(now, {kEpoch}, true);
  EXPECT_EQ(run(1s, [&] { says(kRelay, {kEpoch, live().beacon}); }), 260ms);
}

}  // namespace
}  // namespace lockstep
