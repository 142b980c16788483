#include "core/clock/feed_clock.h"

#include <gtest/gtest.h>

#include "core/clock/test_cluster.h"

namespace lockstep::test {
namespace {

constexpr double kGateMs = 16.7;

class FeedClockTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  /// Starts a cluster and lets it settle.
  void start(Layout layout = {}) {
    layout.seed = GetParam();
    cluster = std::make_unique<ClockCluster>(layout);
    ASSERT_LT(cluster->run(20s), kGateMs / 2);
    ASSERT_TRUE(cluster->all_locked());
  }

  ClockHost& host(const std::string& name) { return cluster->host(name); }
  double ms_between(const std::string& one, const std::string& other) {
    return to_ms(host(one).feed_time() - host(other).feed_time());
  }
  /// Feed time at `name` less true time.
  double lead_ms(const std::string& name) {
    return to_ms(host(name).feed_time().time_since_epoch() -
                 cluster->network.now.time_since_epoch());
  }
  bool locks_within(const std::string& name, Duration limit) {
    return cluster->network.run_until([&] { return host(name).locked(); }, limit);
  }
  size_t count_events(std::string_view name) {
    size_t count = 0;
    for (const auto& [host_name, one] : cluster->hosts) count += one->count_events(name);
    return count;
  }
  void expect_undisturbed() {
    EXPECT_TRUE(cluster->all_locked());
    EXPECT_EQ(count_events("clock_step"), 0);
    EXPECT_EQ(count_events("clock_unlocked"), 0);
  }

  /// Adds `delay` to, or drops, what goes from the sites that are `inside` to the others.
  void affect(const std::function<bool(const Site&)>& inside, std::optional<Duration> delay) {
    cluster->fault = [=](const Site& from, const Site& to) -> std::optional<Duration> {
      if (inside(from) == inside(to)) return 0ns;
      return inside(from) || !delay ? delay : 0ns;
    };
  }
  static std::function<bool(const Site&)> named(const std::string& name) {
    return [name](const Site& site) { return site.id() == node_id(name); };
  }
  static bool in_far_region(const Site& site) { return site.region == 2; }

  /// Starts `name` afresh. From the moment that it has a parent, all that it receives waits in a
  /// queue for `span`, as when it catches up on a thin downlink.
  void start_behind_queue(const std::string& name, Duration span) {
    cluster->start(name);
    ASSERT_TRUE(cluster->network.run_until([&] { return host(name).parent().has_value(); }, 1s));
    cluster->fault = [this, name, span, began = cluster->network.now](const Site& /*from*/,
                                                                      const Site& to) {
      const Duration age = cluster->network.now - began;
      return to.id() == node_id(name) && age < span ? std::min<Duration>(age / 2, 50ms) : 0ns;
    };
  }

  /// The wait in a queue under a TCP download: it climbs from 70% to all of `longest`, and falls
  /// back.
  [[nodiscard]] Duration sawtooth(Duration longest, Duration period) const {
    const double phase =
        to_seconds(cluster->network.now.time_since_epoch() % period) / to_seconds(period);
    return from_seconds(to_seconds(longest) * (0.7 + (0.3 * phase)));
  }
  /// Puts such queues on the line of `name`.
  void fill_line(const std::string& name, Duration inward, Duration outward) {
    cluster->fault = [=, this](const Site& from, const Site& to) {
      return (to.id() == node_id(name) ? sawtooth(inward, 9700ms) : 0ns) +
             (from.id() == node_id(name) ? sawtooth(outward, 6100ms) : 0ns);
    };
  }
  /// A route, or queues at rest, add these delays to the line of `name`.
  void delay_line(const std::string& name, Duration inward, Duration outward,
                  Duration jitter = {}) {
    cluster->fault = [=, this](const Site& from, const Site& to) -> Duration {
      if (from.id() != node_id(name) && to.id() != node_id(name)) return 0ns;
      return (to.id() == node_id(name) ? inward : outward) +
             from_ms(cluster->network.random.between(0, to_ms(jitter)));
    };
  }
  void restart(const std::string& name) {
    cluster->kill(name);
    cluster->start(name);
  }
  /// Restarts `name` with its saved estimate, on an oscillator that has lost `lost` meanwhile.
  void restart_process(const std::string& name, Duration down, Duration lost, TimelineId timeline) {
    SavedClock saved = host(name).clock.save(host(name).local()).value();
    saved.timeline = timeline;
    const Duration ahead = host(name).local() - cluster->network.now;
    const LocalTime stopped_at = cluster->network.now;
    const double drift = host(name).drift();
    cluster->kill(name);
    cluster->run(down + abs(lost));
    cluster->start(name);
    ClockHost& again = host(name);
    const Duration drifted = from_seconds(drift * to_seconds(cluster->network.now - stopped_at));
    again.jump(cluster->network.now + ahead + drifted - lost - again.local());
    again.set_drift(drift);
    again.clock.recall(saved);
  }
  /// Both directions of the line of `name` take `longer`, and up to `jitter` more.
  void lengthen_route(const std::string& name, Duration longer, Duration jitter) {
    delay_line(name, longer, longer, jitter);
  }

  std::unique_ptr<ClockCluster> cluster;
};

// Widen the range to try a change on more worlds.
INSTANTIATE_TEST_SUITE_P(Seeds, FeedClockTest, testing::Range<std::uint64_t>(1, 2));

TEST_P(FeedClockTest, AColdStartLocksSoonAndNeverBeforeItIsAligned) {
  ClockCluster cold({.regions = 5, .edges_per_region = 12, .unevenness = 0.1, .seed = GetParam()});
  EXPECT_LT(cold.run(6s), kGateMs / 2);
  EXPECT_TRUE(cold.all_locked());
  cold.run(6s);
  EXPECT_LT(cold.run(10s), 4.5);
}

TEST_P(FeedClockTest, EvenPathsAlignWithinAMillisecondOfTheSource) {
  start({.unevenness = 0});
  EXPECT_LT(cluster->run(30s), 1);
  EXPECT_NEAR(ms_between("edge-2-0", "source"), 0, 1);
  expect_undisturbed();
}

// No counter of the clock wraps, but its times are large, and their sums and doubles must bear
// that.
TEST_P(FeedClockTest, MachinesThatHaveBeenUpForDecadesAlignAsWell) {
  start({.unevenness = 0, .longest_uptime = std::chrono::years(30)});
  cluster->kill("edge-1-3");
  cluster->start("edge-1-3");
  EXPECT_TRUE(locks_within("edge-1-3", 1500ms));
  EXPECT_LT(cluster->run(20s), 2);
  expect_undisturbed();
}

TEST_P(FeedClockTest, PausesAroundTheWrapOfAProbesHeldTimeChangeNothing) {
  start({.unevenness = 0});
  // 32 bits of nanoseconds wrap after 4.3 s.
  for (const Duration span : {2900ms, 4300ms, 4400ms}) {
    host("edge-2-2").paused = true;
    cluster->run(span);
    host("edge-2-2").paused = false;
    EXPECT_LT(cluster->run(5s), 1) << to_ms(span);
  }
  expect_undisturbed();
}

TEST_P(FeedClockTest, StatedErrorsCoverTheTrueOne) {
  start({.unevenness = 0.1});
  for (const auto& [name, one] : cluster->hosts) {
    if (name == "source") continue;
    const ClockStatus status = one->status();
    EXPECT_LE(std::abs(ms_between(name, "source")), to_ms(status.guaranteed_error)) << name;
    EXPECT_LE(std::abs(ms_between(name, "source")), to_ms(status.estimated_error) * 1.5) << name;
    EXPECT_LT(status.estimated_error, 8ms) << name;
  }
}

TEST_P(FeedClockTest, AOneWayRouteChangeOutOfARegionMovesNobody) {
  start({.unevenness = 0});
  for (const Duration extra : {40ms, 15ms, 0ms}) {
    affect(in_far_region, extra);
    EXPECT_LT(cluster->run(45s), 1.5) << to_ms(extra);
  }
  EXPECT_GT(host("edge-2-0").count_events("route_change"), 0);
  expect_undisturbed();
}

TEST_P(FeedClockTest, AReroutedEdgeGetsItsCarriesBackAfterARestart) {
  start({.unevenness = 0});
  affect(named("edge-1-3"), 30ms);
  cluster->run(20s);
  cluster->kill("edge-1-3");
  cluster->start("edge-1-3");
  ASSERT_TRUE(locks_within("edge-1-3", 1500ms));
  EXPECT_LT(cluster->run(40s), 2.5);
}

TEST_P(FeedClockTest, ARestartedEdgeLocksQuicklyEvenOverLopsidedPaths) {
  start({.shared_unevenness = 0.2, .loss = 0.1, .trusted_clocks = true});
  cluster->kill("edge-1-3");
  cluster->run(3s);
  cluster->start("edge-1-3");
  EXPECT_TRUE(locks_within("edge-1-3", 1500ms));
  EXPECT_LT(cluster->run(20s), 4);
}

TEST_P(FeedClockTest, ANewEdgeWaitsForASolutionThatNoLopsidedPathMisleads) {
  ClockCluster running({.shared_unevenness = 0.2, .trusted_clocks = true, .seed = GetParam()});
  running.kill("edge-1-3");
  running.run(20s);
  running.start("edge-1-3");
  EXPECT_LT(running.run(6s), 4);
  EXPECT_TRUE(running.all_locked());
}

TEST_P(FeedClockTest, ARestartedEdgeIsNotMisledByAQueueOnItsDownlink) {
  for (const Duration span : {3s, 60s}) {
    start({.unevenness = 0});
    cluster->kill("edge-1-3");
    start_behind_queue("edge-1-3", span);
    EXPECT_TRUE(locks_within("edge-1-3", 1500ms)) << to_ms(span);
    EXPECT_LT(cluster->run(70s), 6) << to_ms(span);
    expect_undisturbed();
  }
}

TEST_P(FeedClockTest, ANewEdgeIsNotMisledByAQueueOnItsDownlink) {
  cluster = std::make_unique<ClockCluster>(Layout{.unevenness = 0, .seed = GetParam()});
  cluster->kill("edge-1-3");
  cluster->run(20s);
  start_behind_queue("edge-1-3", 6s);
  EXPECT_LT(cluster->run(40s), 6);
  expect_undisturbed();
}

TEST_P(FeedClockTest, ARouteThatChangedWhileAnEdgeWasDownIsCarried) {
  start({.unevenness = 0});
  cluster->kill("edge-1-3");
  cluster->fault = [](const Site& from, const Site& to) {
    return from.role() == Role::kEdge && to.id() == node_id("edge-1-3") ? 30ms : 0ms;
  };
  cluster->start("edge-1-3");
  ASSERT_TRUE(locks_within("edge-1-3", 1500ms));
  EXPECT_LT(cluster->run(40s), 3);
}

TEST_P(FeedClockTest, AQueueInEitherDirectionMovesNobodyWhereverItIs) {
  start({.edges_per_region = 3, .unevenness = 0});
  for (const std::string name : {"edge-1-1", "relay-2", "source"}) {
    for (const auto& [inward, outward] : {std::pair(300ms, 0ms), {0ms, 50ms}, {8ms, 0ms}}) {
      fill_line(name, inward, outward);
      EXPECT_LT(cluster->run(40s), 2) << name << to_ms(inward);
      EXPECT_NEAR(ms_between("edge-1-1", "source"), 0, 2) << name << to_ms(inward);
    }
  }
  EXPECT_EQ(count_events("clock_holdover"), 0);
  expect_undisturbed();
}

TEST_P(FeedClockTest, TheClearDirectionFollowsAnOscillatorThatChangesItsRate) {
  start({.edges_per_region = 3, .unevenness = 0});
  fill_line("edge-1-1", 100ms, 0ms);
  for (const double drift : {80e-6, -80e-6, 0.0}) {
    host("edge-1-1").set_drift(drift);
    EXPECT_LT(cluster->run(60s), 3.5) << drift;
  }
  expect_undisturbed();
}

TEST_P(FeedClockTest, ALineThatIsFullBothWaysHoldsOverAndThenWaits) {
  start({.regions = 2, .edges_per_region = 2, .unevenness = 0});
  cluster->run(40s);
  ClockHost& edge = host("edge-1-1");
  fill_line("edge-1-1", 300ms, 100ms);
  EXPECT_LT(cluster->run(2min), 2.5);
  EXPECT_TRUE(edge.locked());
  EXPECT_TRUE(edge.status().holdover);
  EXPECT_GE(to_ms(edge.status().estimated_error), std::abs(ms_between("edge-1-1", "edge-0-0")));
  EXPECT_LT(cluster->run(15min), 5);
  EXPECT_FALSE(edge.locked());
  fill_line("edge-1-1", 300ms, 0ms);
  EXPECT_LT(cluster->run(30s), 5);
  EXPECT_TRUE(edge.locked());
}

TEST_P(FeedClockTest, AnEdgeThatRestartsBehindAQueueLocksByTheClearDirection) {
  for (const auto& [inward, outward] : {std::pair(300ms, 0ms), {0ms, 100ms}}) {
    start({.unevenness = 0});
    fill_line("edge-1-3", inward, outward);
    cluster->run(10s);
    restart("edge-1-3");
    EXPECT_TRUE(locks_within("edge-1-3", 1700ms + (2 * (inward + outward)))) << to_ms(inward);
    EXPECT_LT(cluster->run(30s), 3) << to_ms(inward);
    expect_undisturbed();
  }
}

TEST_P(FeedClockTest, AFirstPathThatBothEndsForgotIsNotTrustedBehindAQueue) {
  start({.edges_per_region = 1, .unevenness = 0});
  fill_line("edge-2-0", 0ms, 30ms);
  cluster->run(10s);
  restart("relay-2");
  cluster->kill("edge-2-0");
  cluster->run(5s);
  // The relay answers well before the peers that remember their floors.
  const auto queues = cluster->fault;
  cluster->fault = [&](const Site& from, const Site& to) {
    return to.id() == node_id("edge-2-0") && from.id() != node_id("relay-2") ? std::nullopt
                                                                             : queues(from, to);
  };
  cluster->start("edge-2-0");
  cluster->run(400ms);
  cluster->fault = queues;
  EXPECT_LT(cluster->run(30s), 3);
  EXPECT_TRUE(host("edge-2-0").locked());
}

TEST_P(FeedClockTest, AQueueThatBeganWhileAnEdgeWasDownIsToldByItsWandering) {
  start({.unevenness = 0});
  fill_line("edge-1-3", 0ms, 100ms);
  restart("edge-1-3");
  EXPECT_LT(cluster->run(30s), 3);
  expect_undisturbed();
}

TEST_P(FeedClockTest, AnEdgeThatRestartsBehindTwoQueuesWaits) {
  start({.unevenness = 0, .dates_agree = false});
  fill_line("edge-1-3", 200ms, 50ms);
  cluster->run(10s);
  restart("edge-1-3");
  EXPECT_LT(cluster->run(60s), 3);
  EXPECT_FALSE(host("edge-1-3").locked());
  cluster->fault = nullptr;
  EXPECT_TRUE(locks_within("edge-1-3", 4s));
  EXPECT_LT(cluster->run(10s), 3);
}

TEST_P(FeedClockTest, RoutesThatChangeBothWaysOrGetShorterMoveNobody) {
  start({.edges_per_region = 3, .unevenness = 0});
  cluster->run(20s);
  for (const auto& [inward, outward] : {std::pair(40ms, 10ms), {0ms, 25ms}, {-6ms, 0ms}}) {
    cluster->fault = [=](const Site& from, const Site& to) -> Duration {
      if (to.id() == node_id("edge-1-1")) return inward;
      return from.id() == node_id("edge-1-1") ? outward : 0ms;
    };
    EXPECT_LT(cluster->run(60s), 2) << to_ms(inward);
    EXPECT_FALSE(host("edge-1-1").status().holdover);
  }
  expect_undisturbed();
}

TEST_P(FeedClockTest, ALineWhoseDelayStepsMovesNobodyAndKeepsNobodyWaiting) {
  for (const bool evenly : {true, false}) {
    start({.edges_per_region = 3, .unevenness = 0});
    for (int step = 0; step < 40; ++step) {
      const Duration inward = from_ms(cluster->network.random.between(0, 20));
      const Duration outward = evenly ? inward : from_ms(cluster->network.random.between(0, 20));
      cluster->fault = [=](const Site& from, const Site& to) -> Duration {
        if (to.id() == node_id("edge-1-1")) return inward;
        return from.id() == node_id("edge-1-1") ? outward : 0ms;
      };
      EXPECT_LT(cluster->run(15s), evenly ? 3 : kGateMs / 2) << evenly << " " << step;
    }
    expect_undisturbed();
  }
}

TEST_P(FeedClockTest, AnEdgeWhoseNearAndFarPathsDisagreeGoesByTheMiddleAndSaysSo) {
  cluster = std::make_unique<ClockCluster>(Layout{.edges_per_region = 12, .seed = GetParam()});
  cluster->fault = [](const Site& from, const Site& to) {
    return from.id() == node_id("edge-2-3") && to.region == 2 ? 50ms : 0ms;
  };
  cluster->run(15s);
  EXPECT_LT(cluster->run(15s), kGateMs);
  EXPECT_TRUE(cluster->all_locked());
  EXPECT_EQ(count_events("clock_paths_disagree"), 1);
  EXPECT_GT(to_ms(host("edge-2-3").status().estimated_error),
            std::abs(ms_between("edge-2-3", "edge-2-0")) - 1);
}

TEST_P(FeedClockTest, AnOscillatorThatCannotBeFollowedStopsItsEdge) {
  for (const double drift : {6000e-6, -8000e-6, 20000e-6}) {
    start({.edges_per_region = 3, .unevenness = 0});
    host("edge-1-1").set_drift(drift);
    EXPECT_LT(cluster->run(60s), kGateMs) << drift;
    EXPECT_FALSE(host("edge-1-1").locked()) << drift;
    EXPECT_GE(host("edge-1-1").count_events("clock_unsteady"), 1) << drift;
    host("edge-1-1").set_drift(0);
    EXPECT_LT(cluster->run(40s), 5) << drift;
    EXPECT_TRUE(cluster->all_locked()) << drift;
  }
}

TEST_P(FeedClockTest, AnOscillatorAtTheLimitOfWhatCanBeFollowedStaysInsideTheGate) {
  start({.edges_per_region = 3, .unevenness = 0});
  for (const double drift : {3000e-6, 0.0}) {
    host("edge-1-1").set_drift(drift);
    EXPECT_LT(cluster->run(40s), kGateMs) << drift;
  }
  EXPECT_TRUE(cluster->all_locked());
}

TEST_P(FeedClockTest, ASavedEstimateLocksOnceAPeerBearsItOutUnlessItIsOldOrOfAnotherTimeline) {
  const auto is_locked_after = [&](Duration down, TimelineId timeline) {
    start({.edges_per_region = 2, .unevenness = 0});
    // On this route, nothing else could lock it for many seconds.
    restart_process("edge-1-1", down, 0s, timeline);
    lengthen_route("edge-1-1", 60ms, 0ms);
    return locks_within("edge-1-1", 1500ms);
  };
  EXPECT_TRUE(is_locked_after(10s, ClockCluster::kTimeline));
  EXPECT_NEAR(ms_between("edge-1-1", "edge-0-0"), 0, 1);
  EXPECT_FALSE(is_locked_after(60s, ClockCluster::kTimeline));
  EXPECT_FALSE(is_locked_after(1s, TimelineId{5}));
}

TEST_P(FeedClockTest, ASavedEstimateFromAnOscillatorThatHasLostTimeIsNeverPlayedBy) {
  for (const Duration lost : {25ms, -127ms, 300ms, 1100ms}) {
    start({.edges_per_region = 2, .unevenness = 0});
    fill_line("edge-1-1", 0ms, 300ms);
    cluster->run(5s);
    for (const std::string name : {"edge-1-1", "relay-0", "relay-2"})
      restart_process(name, 0s, lost, ClockCluster::kTimeline);
    EXPECT_LT(cluster->run(10s), 4) << to_ms(lost);
    expect_undisturbed();
  }
}

TEST_P(FeedClockTest, AnEdgeThatRebootsOnALongerRouteLocksWhenNoQueueCouldHaveRestedSoLong) {
  for (const auto& [longer, within] : {std::pair(15ms, 5s), {40ms, 11s}, {150ms, 24s}}) {
    start({.edges_per_region = 3, .unevenness = 0});
    restart("edge-1-1");
    lengthen_route("edge-1-1", longer, 0ms);
    EXPECT_LT(cluster->run(within), 4) << to_ms(longer);
    EXPECT_TRUE(host("edge-1-1").locked()) << to_ms(longer);
    EXPECT_LT(cluster->run(30s), 4) << to_ms(longer);
    expect_undisturbed();
  }
}

TEST_P(FeedClockTest, AQueueThatHasGoneDoesNotHideANewRoute) {
  for (const bool is_upload : {true, false}) {
    for (const auto& [longer, jitter] :
         {std::pair(20ms, 0ms), {42ms, 0ms}, {50ms, 0ms}, {30ms, 10ms}}) {
      SCOPED_TRACE(testing::Message() << is_upload << ", " << to_ms(longer) << " ms");
      start({.edges_per_region = 2, .unevenness = 0});
      fill_line("edge-1-1", is_upload ? 0ms : 100ms, is_upload ? 100ms : 0ms);
      cluster->run(20s);
      restart("edge-1-1");
      lengthen_route("edge-1-1", longer, jitter);
      EXPECT_LT(cluster->run(30s), kGateMs / 2);
      EXPECT_TRUE(host("edge-1-1").locked());
    }
  }
}

TEST_P(FeedClockTest, AQueueThatSwungHasNotGoneWhileTheDelayStillMoves) {
  start({.edges_per_region = 2, .unevenness = 0, .dates_agree = false});
  fill_line("edge-1-1", 0ms, 170ms);
  cluster->run(20s);
  restart("edge-1-1");
  delay_line("edge-1-1", 10ms, 190ms, 70ms);
  EXPECT_LT(cluster->run(60s), kGateMs / 2);
  delay_line("edge-1-1", 0ms, 0ms);
  EXPECT_TRUE(locks_within("edge-1-1", 5s));
}

TEST_P(FeedClockTest, AQueueThatRestsAtAnotherLengthIsTakenNeitherForTheOldOneNorForARoute) {
  for (const auto& [inward, outward] : {std::pair(20ms, 20ms), {0ms, 40ms}}) {
    start({.edges_per_region = 2, .unevenness = 0, .dates_agree = false});
    delay_line("edge-1-1", 0ms, 100ms);
    cluster->run(8s);
    restart("edge-1-1");
    delay_line("edge-1-1", inward, outward);
    EXPECT_LT(cluster->run(40s), kGateMs / 2) << to_ms(inward);
  }
}

TEST_P(FeedClockTest, ASavedEstimateLocksOnANewRouteThoughAnotherQueueIsRemembered) {
  start({.edges_per_region = 2, .unevenness = 0});
  fill_line("edge-1-1", 0ms, 100ms);
  cluster->run(10s);
  restart_process("edge-1-1", 500ms, 0s, ClockCluster::kTimeline);
  delay_line("edge-1-1", 60ms, 20ms);
  EXPECT_LT(cluster->run(10s), 4);
  EXPECT_TRUE(host("edge-1-1").locked());
  EXPECT_LT(cluster->run(40s), 4);
}

TEST_P(FeedClockTest, AnEdgeThatRestartsJustAfterItsRouteHasGrownGoesByWhatItsPeersLastSaw) {
  for (const bool reboots : {false, true}) {
    for (const Duration since : {400ms, 1000ms, 2000ms, 3000ms, 4000ms}) {
      if (reboots && since < 2s) continue;
      SCOPED_TRACE(testing::Message() << reboots << " after " << to_ms(since) << " ms");
      start({.edges_per_region = 2, .unevenness = 0});
      delay_line("edge-1-1", 30ms, 70ms);
      cluster->run(since);
      if (reboots) {
        restart("edge-1-1");
      } else {
        restart_process("edge-1-1", 300ms, 0s, ClockCluster::kTimeline);
      }
      EXPECT_TRUE(locks_within("edge-1-1", reboots ? 6s : 2s));
      EXPECT_LT(cluster->run(30s), 4);
      expect_undisturbed();
    }
  }
}

TEST_P(FeedClockTest, RememberedQueuesAtRestAreNeverTakenForARoute) {
  for (const Duration jitter : {0ms, 5ms, 20ms}) {
    for (const Duration since : {2s, 6s, 12s}) {
      SCOPED_TRACE(testing::Message() << to_ms(jitter) << " ms for " << to_seconds(since) << " s");
      start({.edges_per_region = 3, .unevenness = 0, .dates_agree = false});
      delay_line("edge-1-1", 200ms, 50ms, jitter);
      cluster->run(since);
      restart("edge-1-1");
      EXPECT_LT(cluster->run(60s), kGateMs / 2);
      delay_line("edge-1-1", 0ms, 0ms);
      EXPECT_TRUE(locks_within("edge-1-1", 5s));
      EXPECT_LT(cluster->run(10s), kGateMs / 2);
    }
  }
}

TEST_P(FeedClockTest, NoEdgeLocksByAGuessAndEachLocksOnceItsLineIsClear) {
  // While it is down, queues come to rest both ways, or its route grows beside an upload.
  const auto fault_at = [this](int world, Random& dice) {
    const Duration inward = from_ms(dice.between(10, 200));
    const Duration outward = from_ms(dice.between(10, 200));
    cluster->fault = [=, this](const Site& from, const Site& to) -> Duration {
      if (to.id() == node_id("edge-1-1")) return inward;
      if (from.id() != node_id("edge-1-1")) return 0ns;
      return world % 2 == 0 ? outward : inward + sawtooth(outward, 6100ms);
    };
  };
  Random dice(GetParam());
  for (int world = 0; world < 12; ++world) {
    start({.edges_per_region = 2, .unevenness = 0});
    if (world % 3 > 0) cluster->sites.at("edge-1-1").date_error = from_ms(dice.between(250, 2000));
    // The second reboot must not inherit the first one's guess.
    fault_at(world, dice);
    for (int boot = 0; boot < 2; ++boot) {
      restart("edge-1-1");
      for (int step = 0; step < 160; ++step) {
        cluster->run(250ms);
        if (!host("edge-1-1").locked()) continue;
        const double error_ms = std::abs(ms_between("edge-1-1", "edge-1-0"));
        ASSERT_LT(error_ms, kGateMs / 2) << "world " << world << ", boot " << boot;
        ASSERT_GE(to_ms(host("edge-1-1").status().estimated_error) + 1, error_ms)
            << "world " << world << ", boot " << boot << ", step " << step;
      }
    }
    delay_line("edge-1-1", 0ms, 0ms);
    EXPECT_TRUE(locks_within("edge-1-1", 1500ms)) << "world " << world;
    EXPECT_LT(cluster->run(20s), kGateMs / 2) << "world " << world;
    EXPECT_LT(host("edge-1-1").status().estimated_error, 8ms) << "world " << world;
    EXPECT_NEAR(ms_between("edge-1-1", "edge-1-0"), 0, 3) << "world " << world;
  }
}

TEST_P(FeedClockTest, ARouteThatGoodClocksHaveMeasuredNeedsNoDate) {
  for (const Duration since : {3s, 40s}) {
    start({.edges_per_region = 2, .unevenness = 0, .dates_agree = false});
    delay_line("edge-1-1", 30ms, 70ms);
    cluster->run(since);
    restart("edge-1-1");
    EXPECT_TRUE(locks_within("edge-1-1", since > 3s ? 2s : 6s)) << to_seconds(since);
    EXPECT_LT(cluster->run(30s), 4);
  }
}

TEST_P(FeedClockTest, AnOscillatorOrARightDateDividesAnUnevenRoute) {
  for (const bool reboots : {true, false}) {
    start({.edges_per_region = 2, .unevenness = 0, .dates_agree = reboots});
    if (reboots) {
      restart("edge-1-1");
    } else {
      restart_process("edge-1-1", 40s, 0s, ClockCluster::kTimeline);
    }
    delay_line("edge-1-1", 30ms, 0ms);
    EXPECT_TRUE(locks_within("edge-1-1", 6s)) << reboots;
    EXPECT_LT(cluster->run(40s), 5) << reboots;
    EXPECT_TRUE(host("edge-1-1").locked());
  }
}

TEST_P(FeedClockTest, NoEdgeThatStartsOnAFaultyOscillatorPlaysOutsideTheGate) {
  Random dice(GetParam());
  for (int world = 0; world < 24; ++world) {
    const double drift = std::pow(10, dice.between(-3.3, -1)) * (world % 2 == 0 ? 1 : -1);
    SCOPED_TRACE(testing::Message() << "world " << world << ", drift " << drift);
    const bool is_new = world % 4 < 2;
    cluster = std::make_unique<ClockCluster>(
        Layout{.edges_per_region = 2, .unevenness = 0, .seed = dice.next()});
    const std::string name = world % 3 == 0 ? "edge-0-1" : "edge-1-1";
    if (is_new) cluster->kill(name);
    cluster->run(is_new && world % 8 < 4 ? 0s : 20s);
    restart(name);
    host(name).set_drift(drift);
    EXPECT_LT(cluster->run(40s), kGateMs);
    EXPECT_TRUE(host(name).locked() || host(name).count_events("clock_unsteady") > 0);
    EXPECT_TRUE(host(name).locked() || std::abs(drift) > 1000e-6);
    host(name).set_drift(0);
    EXPECT_LT(cluster->run(40s), kGateMs);
    EXPECT_TRUE(cluster->all_locked());
  }
}

TEST_P(FeedClockTest, ARunningEdgeStatesNoMoreErrorForAQueueOrALongerRoute) {
  start({.edges_per_region = 2, .unevenness = 0});
  for (const auto& [inward, outward] : {std::pair(0ms, 100ms), {40ms, 40ms}}) {
    delay_line("edge-1-1", inward, outward);
    cluster->run(30s);
    EXPECT_LT(host("edge-1-1").status().estimated_error, 15ms);
  }
}

TEST_P(FeedClockTest, ASavedEstimateLocksAnywhereBetweenTheBoundsOfANewRoute) {
  for (const auto& [inward, outward] : {std::pair(30ms, 50ms), {50ms, 30ms}, {20ms, 120ms}}) {
    SCOPED_TRACE(to_ms(inward));
    start({.edges_per_region = 3, .unevenness = 0});
    delay_line("edge-1-1", inward, outward);
    restart_process("edge-1-1", 500ms, 0s, ClockCluster::kTimeline);
    // Setting up a link and measuring it take a few round trips.
    EXPECT_TRUE(locks_within("edge-1-1", 1500ms + (4 * (inward + outward))));
    EXPECT_LT(cluster->run(60s), 4);
    expect_undisturbed();
  }
}

TEST_P(FeedClockTest, RememberedQueuesDoNotBearOutAWrongSavedEstimateThatLiesBetweenThem) {
  for (const Duration lost : {30ms, -30ms}) {
    start({.edges_per_region = 3, .unevenness = 0});
    delay_line("edge-1-1", 200ms, 50ms, 10ms);
    cluster->run(6s);
    restart_process("edge-1-1", 0s, lost, ClockCluster::kTimeline);
    EXPECT_LT(cluster->run(30s), kGateMs / 2) << to_ms(lost);
  }
}

TEST_P(FeedClockTest, ASavedEstimateOutsideTheBoundsOfANewRouteIsNeverPlayedBy) {
  for (const Duration lost : {60ms, -60ms}) {
    start({.edges_per_region = 3, .unevenness = 0});
    delay_line("edge-1-1", 40ms, 40ms);
    restart_process("edge-1-1", 0s, lost, ClockCluster::kTimeline);
    EXPECT_LT(cluster->run(15s), 4) << to_ms(lost);
    expect_undisturbed();
  }
}

TEST_P(FeedClockTest, AShortQueueInHeavyJitterIsNotTakenForARoute) {
  start({.edges_per_region = 2, .unevenness = 0, .dates_agree = false});
  const auto with_queue = [this](Duration longest) {
    cluster->fault = [=, this](const Site& from, const Site& to) -> Duration {
      const bool leaves = from.id() == node_id("edge-1-1");
      if (!leaves && to.id() != node_id("edge-1-1")) return 0ns;
      return from_ms(cluster->network.random.exponential(20)) +
             (leaves ? sawtooth(longest, 900ms) : 0ns);
    };
  };
  with_queue(0ms);
  cluster->run(60s);
  restart("edge-1-1");
  with_queue(60ms);
  EXPECT_LT(cluster->run(60s), kGateMs / 2);
}

TEST_P(FeedClockTest, ALongerRouteWithMoreJitterKeepsNoEdgeWaitingForGood) {
  for (const bool reboots : {true, false}) {
    start({.edges_per_region = 3, .unevenness = 0});
    if (reboots) restart("edge-1-1");
    lengthen_route("edge-1-1", 30ms, 20ms);
    EXPECT_LT(cluster->run(25s), kGateMs / 2) << reboots;
    EXPECT_TRUE(host("edge-1-1").locked()) << reboots;
    EXPECT_LT(cluster->run(3min), kGateMs / 2) << reboots;
    EXPECT_FALSE(host("edge-1-1").status().holdover) << reboots;
    expect_undisturbed();
  }
}

TEST_P(FeedClockTest, ASourceThatWakesFromASuspensionTakesTheTimeFromItsOneEdge) {
  start({.regions = 1, .edges_per_region = 1, .unevenness = 0});
  cluster->kill("standby");
  const double before = lead_ms("edge-0-0");
  ClockHost& source = host("source");
  source.paused = true;
  cluster->run(3s);
  source.jump(-400ms);
  source.paused = false;
  source.clock.handle_suspension(source.local());
  cluster->run(10s);
  EXPECT_NEAR(lead_ms("edge-0-0"), before, 2);
  EXPECT_NEAR(ms_between("source", "edge-0-0"), 0, 2);
  EXPECT_EQ(host("edge-0-0").count_events("clock_step"), 0);
}

TEST_P(FeedClockTest, AfterALongCutANodeMeasuresBeforeItPlays) {
  start({.edges_per_region = 3, .unevenness = 0});
  host("edge-1-1").set_drift(100e-6);
  affect(named("edge-1-1"), std::nullopt);
  EXPECT_LT(cluster->run(200s), 4.5);
  cluster->fault = nullptr;
  EXPECT_LT(cluster->run(2s), 2.5);
  EXPECT_TRUE(cluster->all_locked());
}

TEST_P(FeedClockTest, DropoutsAndStallsUnlockNobody) {
  start({.edges_per_region = 3, .unevenness = 0});
  for (int round = 0; round < 20; ++round) {
    affect(named("edge-1-1"), std::nullopt);
    host("edge-2-1").paused = true;
    cluster->run(800ms);
    cluster->fault = nullptr;
    host("edge-2-1").paused = false;
    EXPECT_LT(cluster->run(1500ms), 1.5);
  }
  expect_undisturbed();
}

TEST_P(FeedClockTest, MadOscillatorsMoveNobodyElse) {
  start({.unevenness = 0});
  host("relay-2").set_drift(1000e-6);
  EXPECT_LT(cluster->run(30s), 1.5);
  host("source").set_drift(-300e-6);
  EXPECT_LT(cluster->run(40s), 1.5);
  EXPECT_NEAR(ms_between("edge-2-0", "source"), 0, 1);
  host("edge-1-1").set_drift(-200e-6);
  EXPECT_LT(cluster->run(40s), 3);
  EXPECT_LT(cluster->run(10s), 1);
}

TEST_P(FeedClockTest, AJumpedOscillatorIsNoticedAndMendedWhereverItIs) {
  start({.unevenness = 0});
  for (const std::string name : {"edge-2-1", "relay-0", "source"}) {
    const double before = lead_ms("edge-0-0");
    host(name).jump(500ms);
    cluster->run(1500ms);
    EXPECT_EQ(host(name).count_events("clock_unlocked"), 1) << name;
    EXPECT_TRUE(host(name).locked()) << name;
    EXPECT_NEAR(ms_between(name, "edge-0-0"), 0, 2) << name;
    EXPECT_LT(cluster->run(15s), 2) << name;
    EXPECT_NEAR(lead_ms("edge-0-0"), before, 2) << name;
  }
  EXPECT_EQ(count_events("clock_unlocked"), 3);
}

TEST_P(FeedClockTest, AMachineThatStoppedWithItsClockUnlocksOnTheFirstProbes) {
  start({.unevenness = 0});
  ClockHost& edge = host("edge-2-1");
  edge.paused = true;
  cluster->run(300ms);
  edge.paused = false;
  edge.jump(-300ms);
  edge.site.date_error = -300ms;
  EXPECT_TRUE(cluster->network.run_until([&] { return !edge.locked(); }, 200ms));
  EXPECT_TRUE(locks_within("edge-2-1", 1500ms));
  EXPECT_LT(cluster->run(10s), 3);
  EXPECT_EQ(count_events("clock_unlocked"), 1);
}

TEST_P(FeedClockTest, AQueueJustAfterARouteGotShorterIsNoJump) {
  start({.unevenness = 0});
  affect(named("edge-2-1"), 20ms);
  cluster->run(15s);
  cluster->fault = nullptr;
  cluster->run(900ms);
  cluster->fault = [](const Site& /*from*/, const Site& to) {
    return to.id() == node_id("edge-2-1") ? 20ms : 0ms;
  };
  cluster->run(200ms);
  cluster->fault = nullptr;
  EXPECT_LT(cluster->run(10s), 1.5);
  expect_undisturbed();
}

TEST_P(FeedClockTest, SettingDatesAndPausingChangeNothing) {
  start({.unevenness = 0});
  host("source").site.date_error = -1s;
  host("relay-2").site.date_error = 5s;
  host("edge-2-2").paused = true;
  EXPECT_LT(cluster->run(10s), 1);
  host("edge-2-2").paused = false;
  EXPECT_LT(cluster->run(10s), 1);
  EXPECT_EQ(count_events("date_step"), 2);
  expect_undisturbed();
}

TEST_P(FeedClockTest, ARegionThatIsCutOffHoldsOverAndReturnsAligned) {
  start({.unevenness = 0});
  cluster->run(20s);
  affect(in_far_region, std::nullopt);
  EXPECT_LT(cluster->run(90s), 1.5);
  EXPECT_TRUE(host("edge-2-0").status().holdover);
  cluster->fault = nullptr;
  EXPECT_LT(cluster->run(20s), 1.5);
  EXPECT_FALSE(host("edge-2-0").status().holdover);
  expect_undisturbed();
}

TEST_P(FeedClockTest, AHoldoverEndsBeforeDriftCouldBreakThePromise) {
  start({.regions = 1, .edges_per_region = 2});
  affect(named("edge-0-0"), std::nullopt);
  cluster->run(45min);
  EXPECT_FALSE(host("edge-0-0").locked());
  cluster->fault = nullptr;
  EXPECT_TRUE(locks_within("edge-0-0", 1500ms));
  EXPECT_LT(cluster->run(10s), 3);
}

TEST_P(FeedClockTest, ARestartedSourceResumesTheTimelineWithoutMovingTheEdges) {
  start({.unevenness = 0.1});
  affect(in_far_region, 40ms);
  const double skew = cluster->run(30s);
  const double before = lead_ms("edge-2-0");
  cluster->kill("source");
  cluster->run(2s);
  cluster->start("source");
  host("source").clock.follow(host("source").local(), ClockCluster::kTimeline);
  ASSERT_TRUE(cluster->network.run_until([&] { return host("source").clock.has_mapping(); }, 1s));
  cluster->lead("source");
  EXPECT_LT(cluster->run(15s), skew + 1);
  EXPECT_NEAR(lead_ms("edge-2-0"), before, 2);
  EXPECT_NEAR(ms_between("edge-0-0", "source"), 0, 2.5);
  EXPECT_FALSE(host("edge-2-0").status().holdover);
  expect_undisturbed();
}

TEST_P(FeedClockTest, ARestartedSourceSolvesLockedEdgesSoonThoughTheyReachNoOtherEdge) {
  cluster = std::make_unique<ClockCluster>(Layout{.loss = 0, .seed = GetParam()});
  cluster->fault = [](const Site& from, const Site& to) -> std::optional<Duration> {
    return from.role() == Role::kEdge && to.role() == Role::kEdge ? std::nullopt
                                                                  : std::optional(0ns);
  };
  cluster->run(20s);
  cluster->kill("source");
  cluster->run(12s);
  ASSERT_TRUE(host("edge-1-0").status().holdover);
  cluster->start("source");
  host("source").clock.follow(host("source").local(), ClockCluster::kTimeline);
  ASSERT_TRUE(locks_within("source", 2s));
  cluster->lead("source");
  EXPECT_LT(cluster->run(3500ms), 8);
  EXPECT_FALSE(host("edge-1-0").status().holdover);
}

TEST_P(FeedClockTest, AnEmptyRosterDoesNotMeanThatEdgesCanBeReachedAgain) {
  cluster = std::make_unique<ClockCluster>(Layout{.edges_per_region = 2, .seed = GetParam()});
  cluster->fault = [](const Site& from, const Site& to) -> std::optional<Duration> {
    return from.role() == Role::kEdge && to.role() == Role::kEdge ? std::nullopt
                                                                  : std::optional(0ns);
  };
  cluster->run(20s);
  ASSERT_TRUE(host("edge-1-0").status().servers_only);
  for (const std::string name : {"edge-0-0", "edge-0-1", "edge-1-1", "edge-2-0", "edge-2-1"})
    cluster->kill(name);
  cluster->run(kFadeFor + 10s);
  EXPECT_EQ(count_events("clock_mesh"), 0);
}

TEST_P(FeedClockTest, AStandbyTakesOverWithTheRegionsCorrections) {
  start({.shared_unevenness = 0.2, .trusted_clocks = true});
  cluster->kill("edge-2-0");
  cluster->kill("source");
  cluster->lead("standby");
  EXPECT_LT(cluster->run(30s), 4);
  EXPECT_FALSE(host("edge-2-1").status().holdover);
  expect_undisturbed();
}

TEST_P(FeedClockTest, EdgesThatCannotReachEachOtherSaySoAndStillLock) {
  ClockCluster walled({.seed = GetParam()});
  walled.fault = [](const Site& from, const Site& to) -> std::optional<Duration> {
    return from.role() == Role::kEdge && to.role() == Role::kEdge ? std::nullopt
                                                                  : std::optional(0ns);
  };
  EXPECT_LT(walled.run(7s), kGateMs);
  EXPECT_TRUE(walled.all_locked());
  EXPECT_LT(walled.run(10s), 8);
  EXPECT_TRUE(walled.host("edge-1-0").status().servers_only);
  EXPECT_EQ(walled.host("edge-1-0").count_events("clock_servers_only"), 1);

  const auto wall = std::exchange(
      walled.fault, [](const Site&, const Site&) { return std::optional<Duration>(); });
  walled.run(8s);
  walled.fault = wall;
  walled.run(4s);
  EXPECT_EQ(walled.host("edge-1-0").count_events("clock_mesh"), 0);
}

TEST_P(FeedClockTest, SharedUnevennessIsInvisibleWithoutTrustedClocks) {
  ClockCluster blind({.shared_unevenness = 0.2, .seed = GetParam()});
  EXPECT_GT(blind.run(10s), 12);
  start({.shared_unevenness = 0.2, .trusted_clocks = true});
  EXPECT_LT(cluster->run(10s), 2.5);
  EXPECT_TRUE(host("edge-2-0").status().using_trusted_clock);
}

TEST_P(FeedClockTest, ALeapSecondMovesNobodyThoughHostsTakeItApart) {
  start({.shared_unevenness = 0.2, .trusted_clocks = true});
  for (auto& [name, site] : cluster->sites) {
    if (!site.trusted) continue;
    site.date_error = -1s;
    EXPECT_LT(cluster->run(3s), 2.5);
  }
  EXPECT_EQ(count_events("clock_distrusted"), 0);
}

TEST_P(FeedClockTest, ATrustedClockThatStepsOrDriftsIsDropped) {
  start({.shared_unevenness = 0.2, .trusted_clocks = true});
  cluster->run(20s);
  host("edge-2-0").site.date_error = 10ms;
  host("edge-1-0").site.date_drift = 30e-6;
  EXPECT_LT(cluster->run(120s), 3);
  EXPECT_FALSE(host("edge-2-0").status().using_trusted_clock);
  EXPECT_FALSE(host("edge-1-0").status().using_trusted_clock);
  EXPECT_TRUE(host("edge-0-0").status().using_trusted_clock);
  host("edge-2-0").site.date_error = 0ms;
  cluster->run(15s);
  EXPECT_TRUE(host("edge-2-0").status().using_trusted_clock);
}

TEST_P(FeedClockTest, ATrustedClockThatIsPlainlyWrongIsNeverUsed) {
  for (const std::string name : {"edge-2-0", "source"}) {
    ClockCluster wrong({.trusted_clocks = true, .seed = GetParam()});
    wrong.sites.at(name).date_error = 150ms;
    EXPECT_LT(wrong.run(20s), 5) << name;
    EXPECT_EQ(wrong.host(name).count_events("clock_distrusted"), 1) << name;
  }
}

TEST_P(FeedClockTest, FeedTimeNeverRunsBackwardsWhileLocked) {
  ClockCluster cold({.regions = 2, .edges_per_region = 3, .unevenness = 0.1, .seed = GetParam()});
  ClockHost& edge = cold.host("edge-1-0");
  ASSERT_TRUE(cold.network.run_until([&] { return edge.locked(); }, 6s));
  edge.set_drift(400e-6);
  for (int step = 0; step < 20000; ++step) {
    const FeedTime before = edge.feed_time();
    cold.network.run_for(1ms);
    ASSERT_NEAR(to_ms(edge.feed_time() - before), 1, 0.01);
    ASSERT_LE(abs(edge.clock.to_local(edge.feed_time()) - edge.local()), 10ns);
  }
}

}  // namespace
}  // namespace lockstep::test
