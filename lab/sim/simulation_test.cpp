#include "lab/sim/simulation.h"

#include <gmock/gmock.h>

#include <ranges>

#include "lab/world/random_world.h"
#include "lab/world/world_options.h"

namespace lockstep::lab {
namespace {

using Overrides = std::vector<std::string>;

/// The project's scenario with a thin feed, so that it is quick.
World small(const std::string& name, Overrides overrides) {
  overrides.insert(overrides.begin(), "feed.mbps=1");
  return World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/" + name + ".toml", overrides));
}

Report kept(const World& world) {
  Report report = simulate(world);
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
  return report;
}

const std::string kFewEdges = "region.*.edges=3";

TEST(Simulation, ReplaysFromItsSeedOnAnyNumberOfThreads) {
  const Overrides brief{kFewEdges, "seconds=4", "fault.0.at_s=1", "fault.0.for_s=1"};
  const World world = small("tournament", brief);
  const std::string once = to_json(simulate(world));
  EXPECT_EQ(to_json(simulate(world, {.threads = 3})), once);

  Scenario other = world.scenario();
  ++other.seed;
  EXPECT_NE(simulate(World(other)).wire, simulate(world).wire);
}

TEST(Simulation, ReplaysDownloadsSecondLinesAndExtraFeedsOnAnyNumberOfThreads) {
  const World world = small(
      "two-lines", {"region.*.edges=1", "seconds=3", "extra_feed=[{name='b', regions=['eu']}]",
                    "fault=[{at_s=0, do='throttle', node='*-edge-0', mbps=[5, 10]},"
                    "{at_s=0, for_s=2, do='download', node='eu-edge-0', peer='na-edge-0'}]"});
  const Report report = simulate(world);
  EXPECT_GT(report.download_mbps, 0);
  EXPECT_GT(report.feeds.at(1).edges.at(0).output, 0);
  EXPECT_EQ(to_json(simulate(world, {.threads = 3})), to_json(report));
}

TEST(Simulation, IsNotChangedByBeingWatched) {
  const World world = small("one-path", {"seconds=5"});
  int seen = 0;
  const SimulationOptions watching{.on_event = [&](auto&&...) { ++seen; },
                                   .on_status = [&](auto&&...) { ++seen; },
                                   .status_every = 37ms};
  EXPECT_EQ(to_json(simulate(world, watching)), to_json(simulate(world)));
  EXPECT_GT(seen, 100);
}

TEST(Simulation, FindsABrokenPromise) {
  const Report report = simulate(small("one-path", {"seconds=5", "latency_ms=150"}));
  EXPECT_EQ(report.missed, report.due);
  EXPECT_FALSE(report.promises_kept());
}

TEST(Scenarios, NobodySeesARelayDie) {
  const Report report =
      kept(small("tournament", {kFewEdges, "seconds=20", "fault.0.at_s=5", "fault.0.for_s=5"}));
  EXPECT_EQ(report.missed, 0);
  EXPECT_GT(report.faults[0].failovers, 0);
  EXPECT_LE(report.steady_skew_ms, 2.5);
}

TEST(Scenarios, EachRelayFailsInTurnAtTenPercent) {
  const Report report =
      kept(small("ten-percent", {kFewEdges, "seconds=40", "fault.*.for_s=4", "fault.0.at_s=1",
                                 "fault.1.at_s=11", "fault.2.at_s=21", "fault.3.at_s=31"}));
  EXPECT_EQ(report.missed, 0);
}

TEST(Scenarios, OnePathHoldsAtShortLatencies) {
  for (const char* latency : {"latency_ms=1200", "latency_ms=700", "latency_ms=400"}) {
    kept(small("one-path", {"feed.mbps=8", "seconds=60", latency}));
  }
}

TEST(Scenarios, LateHostsWithPoorClocksStayInsideTheSkewGate) {
  const std::string stalls =
      R"(fault=[{at_s=1,do="stall",node="*-edge-*",for_s=[0.006,0.0075],times=80,every_s=0.1037,scatter_s=0.1}])";
  for (const std::string seed : {"seed=9", "seed=12"}) {
    const Report report =
        simulate(World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/firewalled.toml",
                                     {"seconds=10", "feed.mbps=1", stalls, seed})));
    EXPECT_LT(report.skew_max_ms, 16.7) << seed;
  }
}

TEST(Scenarios, NoStormReachesTheSource) {
  const Report report = kept(small("storm", {"feed.mbps=8", "region.eu.edges=6", "seconds=10"}));
  EXPECT_LE(report.source_feeds, 1.2);
}

TEST(Scenarios, EdgesThatAreCutOffSaySoAndReturn) {
  const Report report = kept(small("cut-off", {kFewEdges, "seconds=120"}));
  EXPECT_LE(report.lost_contact_ms.value(), 500);
  EXPECT_LE(report.stall_ms.value(), 100);
  EXPECT_LE(report.recovery_ms.value(), 2000);
}

TEST(Scenarios, TheStandbyTakesOver) {
  const Report report =
      kept(small("takeover", {kFewEdges, "seconds=35", "fault.*.for_s=4", "fault.0.at_s=2",
                              "fault.1.at_s=13", "fault.2.at_s=24"}));
  EXPECT_GT(report.faults[0].failovers, 0);
}

TEST(Scenarios, ALinkWithTwoPathsSettlesOnOne) {
  const auto feeds = [](const std::string& addresses) {
    return kept(small("tournament",
                      {kFewEdges, "seconds=10", "region.*.relay_addresses=" + addresses}))
        .source_feeds;
  };
  EXPECT_LT(feeds("'two'"), 1.05 * feeds("'one'"));
}

class OurScenario : public testing::TestWithParam<std::string> {};

TEST_P(OurScenario, KeepsEveryPromise) { kept(small(GetParam(), {kFewEdges})); }

INSTANTIATE_TEST_SUITE_P(Scenarios, OurScenario,
                         testing::Values("nat", "black-hole", "flapping", "encoder-restart",
                                         "two-encoders", "upgrade", "lonely-reboot",
                                         "several-addresses", "controls", "controls-in-takeovers",
                                         "revoked-source"));

/// The first seeds of each kind. A thin feed would change these worlds, so they run as made.
class RandomWorld : public testing::TestWithParam<int> {
 protected:
  static Report run(const std::string& kind, const Overrides& overrides = {}) {
    return simulate(World(parse_scenario(random_world(kind, GetParam()), kind, overrides)));
  }
  static void expect_nothing_worse_than_misses(const Report& report) {
    EXPECT_THAT(report.breaches, testing::Each(testing::Field(&Breach::kind, "missed")))
        << to_text(report);
  }
};

TEST_P(RandomWorld, InsideTheLimitsKeepsEveryPromise) {
  const Report report = run("mixed");
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
}

TEST_P(RandomWorld, WithAPartitionInATakeoverStaysExact) {
  expect_nothing_worse_than_misses(run("takeover"));
}

class RandomWorldBeyondTheLimits : public RandomWorld {};

TEST_P(RandomWorldBeyondTheLimits, StaysExactAndSaysWhy) {
  const Report report = run("beyond", {"seconds=10"});
  expect_nothing_worse_than_misses(report);
  const auto explains = [](const auto& trouble) {
    return !trouble.first.starts_with("frames would be lost if");
  };
  EXPECT_TRUE(report.promises_kept() || std::ranges::any_of(report.troubles, explains));
}

TEST(Scenarios, ManyFeedsOnScarceLinesStayExact) {
  for (const int seed : {1, 5, 8, 9, 9500002}) {
    const Report report = simulate(World(parse_scenario(random_world("feeds", seed), "feeds")));
    EXPECT_LT(report.missed, report.due);
    const bool is_mended = seed == 5 || seed == 9 || seed == 9500002;
    EXPECT_TRUE(!is_mended || report.promises_kept()) << to_text(report);
    for (const Breach& breach : report.breaches) {
      EXPECT_THAT(breach.kind, testing::AnyOf("missed", "slow_recovery", "flooded"))
          << to_text(report);
    }
  }
}

// An open bug: the sources are parted in a dropout of the input, before the standby takes over.
TEST(Scenarios, DISABLED_ARestartedLeaderSoonTakesOverFromAnUnderstudyThatIsCutOff) {
  const Report report =
      kept(World(parse_scenario(random_world("takeover", 9600017, Lines::kReal), "takeover")));
  EXPECT_EQ(report.missed, 0) << to_text(report);
}

TEST(Scenarios, ALeaderThatRestartsQuicklyWaitsForNoVoteOfItsOwn) {
  Scenario scenario = parse_scenario(random_world("takeover", 9600017, Lines::kReal), "takeover");
  // Two of its cuts come within milliseconds of a message that decides the rest. One can keep the
  // standby from ever leading. The other can stop the spare of the frame in which that restarts.
  const auto is_cut_at = [](Duration time) {
    return [time](const FaultSpec& fault) {
      return fault.node == "source" && std::chrono::abs(fault.begin - TrueTime{time}) < 1ms;
    };
  };
  ASSERT_EQ(std::erase_if(scenario.faults, is_cut_at(20857ms)), 1);
  const auto cut = std::ranges::find_if(scenario.faults, is_cut_at(31459ms));
  ASSERT_NE(cut, scenario.faults.end());
  cut->begin += 40ms;
  const Report report = kept(World(scenario));
  EXPECT_EQ(report.missed, 0) << to_text(report);
}

Scenario splits_with_any_options(int seed) {
  return parse_scenario(with_options(random_world("splits", seed, Lines::kReal), any_options(seed)),
                        "splits");
}

TEST(Scenarios, SplitsWithSoundAloneOrFewStampsKeepEveryPromise) {
  kept(World(splits_with_any_options(9200053)));
}

/// Such a standby is cold, so it repairs nothing.
TEST(Scenarios, SplitsWithSoundAloneOrFewStampsMissOnlyWhatAnInputHasDropped) {
  for (const int seed : {9200108, 9200161}) {
    Scenario scenario = splits_with_any_options(seed);
    const Report report = simulate(World(scenario));
    EXPECT_THAT(report.breaches, testing::Each(testing::Field(&Breach::kind, "missed")))
        << to_text(report);
    const auto is_dropout = [](const FaultSpec& fault) {
      return fault.kind == FaultKind::kCutInput && fault.node == "source";
    };
    // A dropout need not begin where a picture does.
    double dropped = 0;
    for (const FaultSpec& fault : scenario.faults | std::views::filter(is_dropout))
      dropped += (to_seconds(fault.end - fault.begin) * scenario.feed.fps) + 1;
    EXPECT_LE(report.missed_at_worst_edge, dropped) << to_text(report);
    std::erase_if(scenario.faults, is_dropout);
    kept(World(scenario));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomWorld, testing::Range(1, 7));
// Seed 3 floods a line, so it is in tests/cases/open.txt.
INSTANTIATE_TEST_SUITE_P(Seeds, RandomWorldBeyondTheLimits, testing::Values(1, 2, 4, 5, 6));

}  // namespace
}  // namespace lockstep::lab
