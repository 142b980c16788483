#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/sim/crew.h"
#include "lab/sim/test_seeds.h"
#include "lab/world/random_world.h"

namespace lockstep::lab {
namespace {

Report run(const std::string& scenario, const std::vector<std::string>& overrides) {
  return simulate(World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/" + scenario, overrides)));
}

TEST(Restart, ASourceWithOneEdgeAndNoRelayIsBackInTime) {
  const Report report = run(
      "input-outages.toml",
      {"region.na.relays=0", "seconds=8", "fault=[{at_s=1, do='kill', node='source', for_s=0.2}]"});
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
}

TEST(Restart, ASourceWithOnlyFarEdgesToAskTheTimeIsBackInTime) {
  const Report report = run(
      "input-outages.toml",
      {"region.na.relays=0", "region.na.edges=2", "feed.mbps=1", "path.*.rtt_ms=340", "seconds=40",
       "fault=[{at_s=4, do='kill', node='source', for_s=0.33, times=4, every_s=9.1}]"});
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
}

TEST(Restart, ASourceIsBackInTimeThroughJitterThatKeepsItsClockFromLocking) {
  for (const char* seed : {"seed=3", "seed=8"}) {
    const Report report =
        run("input-outages.toml",
            {seed, "region.na.relays=3", "region.na.edges=3", "feed.mbps=1", "path.*.jitter_ms=28",
             "seconds=9", "fault=[{at_s=1, do='kill', node='source', for_s=2}]"});
    EXPECT_TRUE(report.promises_kept()) << to_text(report);
  }
}

// About one edge in twenty still unlocks, so this judges a rate.
TEST(Restart, MostEdgesWithOnePathInHeavyJitterPlayOnThroughTheSourcesReboots) {
  double unlocked = 0;
  for (int seed = 1; seed <= seeds_to_run(4); ++seed) {
    const Report report = run("found/one-path-in-jitter.toml", {"seed=" + std::to_string(seed)});
    const auto found = report.warnings.find("clock_unlocked");
    if (found != report.warnings.end()) unlocked += static_cast<double>(found->second);
    EXPECT_LT(report.skew_max_ms, 16.7) << to_text(report);
  }
  EXPECT_LE(unlocked, 2 * seeds_to_run(4));
}

// No packet shows how uneven an edge's only path is. So these edges may be a frame apart, and each
// must say how far off it may be.
TEST(Restart, EdgesWithOneLongUnevenPathStateNoLessErrorThanTheyHave) {
  const World world(parse_scenario(random_world("mixed", 900283, Lines::kReal), "one path"));
  Duration worst{};
  const auto check = [&](TrueTime now, NodeIndex node, const NodeStatus& status,
                         std::optional<Duration> delay) {
    if (!delay || !status.clock.locked || status.state != NodeState::kLive) return;
    const Duration error = abs(*delay - world.scenario().latency);
    worst = std::max(worst, error);
    EXPECT_GE(status.clock.estimated_error, error) << node << " at " << second_of(now);
  };
  simulate(world, {.on_status = check});
  EXPECT_GT(worst, 5ms);
}

// In some seeds the delay that is left could be the old queue, at rest. Nothing will ever show that
// it is a route, so the edge says that it waits, and never plays by a guess.
TEST(Restart, AnEdgeOnARouteAsLongAsItsOldQueuePlaysInStepOrSaysThatItWaits) {
  constexpr size_t kFramesInSecond = 25;
  for (int seed = 60; seed < 60 + seeds_to_run(20); ++seed) {
    const Report report =
        run("found/route-as-long-as-queue.toml", {"seconds=100", "seed=" + std::to_string(seed)});
    for (const Breach& breach : report.breaches) {
      EXPECT_THAT(breach.kind, testing::AnyOf("missed", "slow_recovery")) << to_text(report);
    }
    EXPECT_TRUE(report.missed < 6 * kFramesInSecond || report.warnings.contains("clock_waiting"))
        << seed;
    EXPECT_LT(report.skew_max_ms, 16.7) << seed;
  }
}

TEST(Restart, ASourceIsBackInTimeBehindADownloadThatBeganWhileItWasDown) {
  const std::string faults =
      "fault=[{at_s=0, do='throttle', node='source', mbps=20, queue_ms=100}, "
      "{at_s=1, do='kill', node='source', for_s=3}, "
      "{at_s=1.5, do='download', node='source', rtt_ms=10, for_s=9}]";
  const Report report = run(
      "input-outages.toml",
      {"seed=1", "region.na.relays=2", "region.na.edges=2", "feed.mbps=1", "seconds=9", faults});
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
}

TEST(Restart, ASourceThatRebootsOnALongerRouteGoesByItsEncoder) {
  // The route grows before it goes down, or while it is down.
  for (const double at : {3.0, 6.5}) {
    const std::string faults = fmt::format(
        "fault=[{{at_s=6, do='kill', node='source', for_s=1}}, "
        "{{at_s={0}, do='reroute', node='source', peer='*', add_ms=50}}, "
        "{{at_s={0}, do='reroute', node='*', peer='source', add_ms=50}}]",
        at);
    const Report report = run("input-outages.toml", {"region.na.relays=2", "region.na.edges=2",
                                                     "feed.mbps=1", "seconds=24", faults});
    for (const Breach& breach : report.breaches)
      EXPECT_THAT(breach.kind, testing::AnyOf("slow_recovery", "missed")) << to_text(report);
    // A second of that shows that no queue is moving.
    for (const OutageReport& outage : report.outages)
      EXPECT_LT(outage.recovery_ms.value_or(0), 3000) << to_text(report);
  }
}

TEST(Restart, ASourceWithOneEdgeAtTheFarSideOfTheWorldIsBackInTime) {
  const Report report =
      run("input-outages.toml",
          {"region.na.relays=0", "feed.mbps=1", "path.*.rtt_ms=380", "path.*.loss=0", "seconds=6",
           "fault=[{at_s=1, do='kill', node='source', for_s=0.3}]"});
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
}

TEST(Restart, AfterABreakAnEdgeOnANarrowLineDoesNotChaseTheDeadline) {
  const std::string faults =
      "fault=[{at_s=0, do='throttle', node='af-edge-0', mbps=3.2, queue_ms=100}, "
      "{at_s=1, do='isolate', node='source', for_s=2}]";
  for (const char* seed : {"seed=6", "seed=7", "seed=8"}) {
    const Report report = run("input-outages.toml", {seed, "feed.mbps=2", "path.*.rtt_ms=200",
                                                     "path.*.loss=0.05", "seconds=9", faults});
    EXPECT_TRUE(report.promises_kept()) << to_text(report);
  }
}

TEST(Restart, AnEdgeIsBackInTimeAfterItsLineHasBeenSlow) {
  for (const std::string mbps : {"0.22", "0.6"}) {
    expect_kept_in_most_seeds(
        "input-outages.toml",
        {"path.*.rtt_ms=60", "seconds=12",
         "fault=[{at_s=1, do='throttle', node='af-edge-0', queue_ms=200, for_s=6, mbps=" + mbps +
             "}]"});
  }
}

#ifdef __SANITIZE_ADDRESS__
/// A world costs 15 times as much, so one is run, and the optimised build judges the rate.
constexpr bool kJudgesRates = false;
#else
constexpr bool kJudgesRates = true;
#endif

/// The checker gives no figure for an edge that misses one lone frame at the limit. That is not in
/// time.
constexpr double kNoFigureMs = 2001;

/// How long each of five edges took to play again, in each world.
std::vector<double> restarts_behind_an_upload(const std::string& how, size_t worlds,
                                              const std::string& right_dates = "false") {
  const std::string faults =
      "fault=[{at_s=0, do='throttle', node='*-twin-1', mbps=8, queue_ms=300}, "
      "{at_s=1, do='download', node='*-twin-1', rtt_ms=30, upload=true, for_s=60}, "
      "{at_s=9, do='" +
      how + "', node='*-twin-1', for_s=3, scatter_s=1}]";
  std::vector<Report> reports(kJudgesRates ? worlds : 1);
  Crew(4).for_each(reports.size(), [&](size_t index) {
    reports[index] = run(
        "twins.toml", {"region.*.edges=2", "feed.mbps=2", "seconds=17", faults,
                       "clocks.right_dates=" + right_dates, "seed=" + std::to_string(index + 1)});
  });
  std::vector<double> recoveries_ms;
  for (const Report& report : reports) {
    for (const Breach& breach : report.breaches) {
      EXPECT_EQ(breach.kind, "slow_recovery") << to_text(report);
    }
    for (const OutageReport& outage : report.outages)
      recoveries_ms.push_back(outage.recovery_ms.value_or(kNoFigureMs));
  }
  EXPECT_EQ(recoveries_ms.size(), 5 * reports.size());
  return recoveries_ms;
}

std::ptrdiff_t count_in_time(const std::vector<double>& recoveries_ms) {
  EXPECT_THAT(recoveries_ms, testing::Each(testing::Lt(5000)));
  return std::ranges::count_if(recoveries_ms, [](double ms) { return ms <= 2000; });
}

TEST(Restart, AnEdgeIsBackInTimeBehindAnUpload) {
  EXPECT_GE(count_in_time(restarts_behind_an_upload("drain", 8)), kJudgesRates ? 38 : 0);
}

TEST(Restart, AnEdgeThatRebootsBehindAnUploadIsNearlyAlwaysBackInTimeIfItsDateIsRight) {
  EXPECT_GE(count_in_time(restarts_behind_an_upload("kill", 40, "true")), kJudgesRates ? 169 : 0);
}

TEST(Restart, AnEdgeThatRebootsBehindAnUploadWithAWrongDateIsAtWorstLate) {
  EXPECT_FALSE(restarts_behind_an_upload("kill", 40).empty());
}

TEST(Restart, AnEdgeThatRebootsBehindAnUploadOnALongerRoutePlaysOnlyOnceItKnowsTheTime) {
  const std::string faults =
      "fault=[{at_s=0, do='throttle', node='*-twin-1', mbps=8, queue_ms=300}, "
      "{at_s=1, do='download', node='*-twin-1', rtt_ms=30, upload=true, for_s=19}, "
      "{at_s=9, do='kill', node='*-twin-1', for_s=3}, "
      "{at_s=10, do='reroute', node='*', peer='*-twin-1', add_ms=40, for_s=10}]";
  for (size_t seed = 1; seed <= seeds_to_run(3); ++seed) {
    const Report report = run("twins.toml", {"region.*.edges=2", "feed.mbps=2", "seconds=26",
                                             faults, "seed=" + std::to_string(seed)});
    for (const Breach& breach : report.breaches)
      EXPECT_THAT(breach.kind, testing::AnyOf("slow_recovery", "missed")) << to_text(report);
    ASSERT_EQ(report.outages.size(), 5);
    // The line is clear 8 s after the boot.
    for (const OutageReport& outage : report.outages)
      EXPECT_LT(outage.recovery_ms.value(), 10'000) << to_text(report);
  }
}

TEST(Restart, AnEdgeTrustsItsSavedClockOnlyIfTheDateBearsItOut) {
  // The route grows longer while the edge is down, so that nothing else can lock it soon.
  const auto recovery_ms = [](const std::string& date_step_ms) {
    const std::string faults =
        "fault=[{at_s=1, do='drain', node='af-edge-0', for_s=1}, "
        "{at_s=1.5, do='reroute', node='af-edge-0', peer='*', add_ms=30}, "
        "{at_s=1.5, do='reroute', node='*', peer='af-edge-0', add_ms=30}, "
        "{at_s=1.5, do='clock_step', node='af-edge-0', add_ms=" +
        date_step_ms + "}]";
    return run("input-outages.toml", {"feed.mbps=1", "path.*.rtt_ms=60", "seconds=9", faults})
        .recovery_ms.value();
  };
  EXPECT_LT(recovery_ms("1"), 2000);
  EXPECT_GT(recovery_ms("500"), 5000);
}

TEST(Restart, EdgesThatStartInHeavyJitterMeasureAnIdleLineAndPlaySoonAndInStep) {
  const Report report = run("found/cold-start-skew.toml", {"region.a.edges=8", "seconds=4"});
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
}

TEST(Restart, AnEdgeThatRestartsAfterTheLatencyIsCutPlaysWhatTheOthersPlay) {
  const Report report = run("found/restart-after-shorter-latency.toml", {"feed.mbps=1"});
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
}

TEST(Restart, EdgesThatWaitForANewLeadersFramesAreNotTakenForRestartedOnes) {
  const std::string faults =
      "fault=[{at_s=1, do='kill', node='source'}, "
      "{at_s=1.3, do='cut', node='standby', peer='*-relay-*', for_s=0.8}]";
  const Report report = run("found/restart-after-takeover-10s.toml",
                            {"feed.mbps=1", "latency_ms=1200", "seconds=6", "source.uplink_mbps=7",
                             "region.as.edges=20", faults});
  // Telling them all of the last epoch would overrun the source's line.
  EXPECT_FALSE(report.extras.contains("packets_over_uplink")) << to_text(report);
}

TEST(Restart, ASourceTakesNoTimeFromAnEncoderThatHasRestartedToo) {
  const std::string faults =
      "fault=[{at_s=1, do='kill', node='source', for_s=2}, "
      "{at_s=1.5, do='stop_encoder', node='source', for_s=1}]";
  const Report report = run("input-outages.toml", {"region.na.relays=3", "region.na.edges=3",
                                                   "feed.mbps=1", "seconds=9", faults});
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
}

TEST(Restart, AnEdgeThatRestartsWithTheSourceDoesNotHoldUpTheOther) {
  const std::string faults =
      "fault=[{at_s=1, do='kill', node='source', for_s=1}, "
      "{at_s=1, do='kill', node='na-edge-0', for_s=1}]";
  const Report report = run("input-outages.toml", {"region.na.relays=0", "region.na.edges=1",
                                                   "feed.mbps=1", "seconds=9", faults});
  EXPECT_THAT(report.breaches,
              testing::Each(testing::Field(&Breach::node, testing::Ne("af-edge-0"))))
      << to_text(report);
}

TEST(Restart, AnEdgeThatHasPlayedARevokedSourcePlaysTheTrueOneAgain) {
  const Report report = run("found/revoked-only.toml", {"feed.mbps=1"});
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
}

TEST(Restart, ASourceThatHasSeenNoFrameAtAllCutsInAtAKeyframe) {
  for (const char* seed : {"seed=1", "seed=2"}) {
    const std::string faults =
        "fault=[{at_s=1, do='isolate', node='source', for_s=9}, "
        "{at_s=1.05, do='kill', node='standby', for_s=1.5}]";
    const Report report =
        run("two-encoders.toml", {seed, "feed.mbps=1", "region.*.edges=1", "seconds=7", faults});
    EXPECT_THAT(report.breaches,
                testing::Each(testing::Field(&Breach::kind, testing::Ne("no_keyframe"))))
        << to_text(report);
  }
}

TEST(Restart, ASourceThatHasComparedNoFrameCutsInAtAKeyframe) {
  const Report report =
      run("two-encoders.toml", {"feed.mbps=1", "region.*.edges=2", "seconds=9",
                                "fault=[{at_s=1, do='kill', node='source', for_s=3.2}, "
                                "{at_s=4.1, do='kill', node='standby', for_s=9}]"});
  EXPECT_THAT(report.breaches,
              testing::Each(testing::Field(&Breach::kind, testing::Ne("no_keyframe"))))
      << to_text(report);
}

}  // namespace
}  // namespace lockstep::lab
