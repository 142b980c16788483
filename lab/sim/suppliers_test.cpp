// The ladder of suppliers on real sites' lines, in small copies of the scenarios that results are
// quoted on.

#include <gmock/gmock.h>

#include "lab/sim/test_seeds.h"

namespace lockstep::lab {
namespace {

Report kept(const std::string& name, const std::vector<std::string>& overrides) {
  Report report =
      simulate(World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/" + name + ".toml", overrides)));
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
  return report;
}

const std::string kFewEdges = "region.*.edges=2";

TEST(Suppliers, EveryRelayDiesUnseenAtAThirdOfTheLatency) {
  const Report report = kept("tight", {kFewEdges, "seconds=18", "fault.*.for_s=1", "fault.0.at_s=1",
                                       "fault.1.at_s=6", "fault.2.at_s=11", "fault.3.at_s=16"});
  EXPECT_EQ(report.missed, 0);
}

TEST(Suppliers, WithNoFaultNobodyMovesAtAnyLatency) {
  EXPECT_EQ(kept("found/low-latency-400-ten", {"feed.mbps=2"}).most_parent_changes_a_minute, 0);
}

TEST(Suppliers, DarkPathsAndTwoDeathsCostNothing) {
  EXPECT_EQ(kept("blackouts", {kFewEdges, "seconds=15", "fault.*.at_s=8"}).missed, 0);
}

TEST(Suppliers, ARegionsRelaysDieOrLoseTheSourceUnseenAtALowLatency) {
  for (const std::string name : {"cliffs/region-outage", "cliffs/region-loses-source"}) {
    EXPECT_EQ(kept(name, {"region.*.edges=0", "region.as.edges=8", "feed.mbps=1", "latency_ms=500",
                          "seconds=4", "fault.0.at_s=2"})
                  .missed,
              0)
        << name;
  }
}

TEST(Suppliers, DropoutsOfAnOnlyLineCostNothing) {
  EXPECT_EQ(kept("dropouts", {kFewEdges, "seconds=27"}).missed, 0);
}

TEST(Suppliers, TwoLinesCoverForEachOtherAndAddUp) {
  EXPECT_EQ(kept("two-lines", {kFewEdges, "seconds=22", "fault.0.at_s=1", "fault.0.for_s=3",
                               "fault.2.at_s=5", "fault.4.at_s=18"})
                .missed,
            0);
}

TEST(Suppliers, TheSourceFeedsEveryoneWhenAllRelaysDie) {
  expect_kept_in_most_seeds("found/all-relays.toml", {"seconds=20"});
}

TEST(Suppliers, ATakeoverCostsNothingBehindAQueueThatADownloadKeepsFull) {
  for (const std::string seed : {"seed=1", "seed=2", "seed=3"}) {
    EXPECT_EQ(kept("found/crowded-takeover", {seed}).missed, 0) << seed;
  }
}

TEST(Suppliers, ANarrowLineThatNobodyStatedIsBackInTime) {
  expect_kept_in_most_seeds("found/line-12-blip-small.toml", {});
}

TEST(Suppliers, ALineThatIsTooThinIsNotFlooded) {
  const Report report =
      simulate(World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/found/flood-6.toml")));
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
  EXPECT_LE(report.most_offered, 1.2);
  EXPECT_GE(report.lines.at(0).decodable, 0.4);
}

TEST(Suppliers, TwinsTakeTheFeedFromDifferentRelays) {
  std::map<std::string, std::string> parents;
  const SimulationOptions watching{
      .on_status = [&](TrueTime, NodeIndex, const NodeStatus& status, auto) {
        if (status.parent) parents[status.name] = status.parent->name;
      }};
  simulate(World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/twins.toml",
                               {"region.*.edges=1", "feed.mbps=1", "seconds=10", "fault="})),
           watching);
  for (const std::string region : {"na", "sa", "eu", "as", "af"}) {
    EXPECT_NE(parents.at(region + "-edge-0"), parents.at(region + "-twin-0"));
  }
}

TEST(Suppliers, TheFilesFirstFeedGetsAShortLineThoughItsNameComesLast) {
  const Report report =
      simulate(World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/found/feeds-on-a-thin-line.toml",
                                   {"seconds=4", "fault=", "extra_feed.0.name=b",
                                    "extra_feed.1.name=a", "region.b.edge_downlink_mbps=3.5"})));
  EXPECT_EQ(report.feeds.at(0).missed, 0) << to_text(report);
  EXPECT_GT(report.feeds.at(2).not_played, 0);
}

TEST(Suppliers, FeedsShareALineThatIsMeasured) {
  EXPECT_EQ(kept("found/feeds-on-a-thin-line", {}).missed, 0);
}

}  // namespace
}  // namespace lockstep::lab
