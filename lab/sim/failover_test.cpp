// Faults that are apt to cost frames, each in the smallest world that shows it.

#include <gmock/gmock.h>

#include "lab/sim/test_seeds.h"
#include "lab/world/random_world.h"

namespace lockstep::lab {
namespace {

/// `one-path`: edges 380 ms from the source, at 10% loss.
Report far_edges(const std::vector<std::string>& overrides) {
  return simulate(World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/one-path.toml", overrides)));
}

TEST(Failover, AFarEdgeChangesItsAddressUnseen) {
  expect_kept_in_most_seeds(
      "one-path.toml",
      {"seconds=22", "region.na.relays=2",
       R"(fault=[{at_s=1,do="new_address",node="af-edge-0",times=10,every_s=2}])"});
}

TEST(Failover, TheSourceMakesUpForAnOnlyRelayThatIsStarved) {
  const Report report = far_edges(
      {"seconds=6", "feed.mbps=2", "region.af.relays=1", "region.af.edges=4",
       R"(fault=[{at_s=1,do="degrade",node="af-relay-0",peer="source",loss=0.6,for_s=3}])"});
  EXPECT_EQ(report.missed, 0) << to_text(report);
}

TEST(Failover, AnEdgeRestartsOnADownlinkOfUnderTwoFeeds) {
  const Report report =
      far_edges({"seconds=16", "region.af.relays=2", "path.1.rtt_ms=60", "path.1.loss=0.03",
                 "region.af.edge_downlink_mbps=13",
                 R"(fault=[{at_s=1.01,do="kill",node="af-edge-0",for_s=1,times=3,every_s=5}])"});
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
}

TEST(Failover, AThinDownlinkStartsAfreshAfterAGap) {
  const Report report =
      far_edges({"seconds=8", "region.af.relays=2", "region.af.edges=3", "path.1.rtt_ms=60",
                 "path.1.loss=0.03", "region.af.edge_downlink_mbps=12",
                 R"(fault=[{at_s=1,do="pause",node="source",for_s=2}])"});
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
}

TEST(Failover, EdgesWaitForARelayThatFindsTheFeedElsewhere) {
  const World world(load_scenario(
      LOCKSTEP_SOURCE_DIR "/scenarios/ten-percent.toml",
      {"seed=14", "seconds=3", R"(fault=[{at_s=1,do="cut",node="eu-relay-0",peer="source"}])"}));
  // An edge that a burst drove to that relay earlier may drift back at any time, which is no race.
  const auto expect_no_flight = [&](TrueTime time, NodeIndex node, const Event& event) {
    if (node < world.first_edge() || time < at_second(1)) return;
    if (!event.message.starts_with("moved from eu-relay-0")) return;
    EXPECT_THAT(event.message, testing::EndsWith("a better one is on offer"));
    EXPECT_GT(time, at_second(1) + world.scenario().latency) << event.message;
  };
  const Report report = simulate(world, {.on_event = expect_no_flight});
  EXPECT_EQ(report.missed, 0);
  EXPECT_GT(report.faults[0].failovers, 0);
}

TEST(Failover, APathThatDropsLargePacketsIsNamedThoughItIsLeftAtOnce) {
  const Report report = far_edges(
      {"seconds=9", "feed.mbps=2", "region.af.relays=2", "path.1.rtt_ms=60", "path.1.loss=0.03",
       R"(fault=[{at_s=1,do="drop_large",node="busiest-relay",peer="af-edge-0",bytes=1000,for_s=6}])"});
  EXPECT_EQ(report.missed, 0) << to_text(report);
  EXPECT_THAT(report.troubles,
              testing::Contains(testing::Pair(testing::HasSubstr("drops large packets"),
                                              testing::ElementsAre("af-edge-0"))));
}

TEST(Failover, ALossyPathThatDropsLargePacketsIsNamedWithinFiveSeconds) {
  for (const char* seed : {"seed=1", "seed=2", "seed=3", "seed=4"}) {
    const Report report = far_edges(
        {seed, "seconds=6", "feed.mbps=1", "region.af.relays=4", "path.1.rtt_ms=200",
         "path.1.loss=0.07",
         R"(fault=[{at_s=1,do="drop_large",node="busiest-relay",peer="af-edge-0",bytes=1000,for_s=5}])"});
    EXPECT_THAT(report.troubles,
                testing::Contains(testing::Key(testing::HasSubstr("drops large packets"))))
        << seed;
  }
}

TEST(Failover, AnOnlyPathThatDropsLargePacketsIsNotCalledThin) {
  using testing::Contains, testing::HasSubstr, testing::Key;
  for (const char* rate : {"feed.mbps=0.5", "feed.mbps=2", "feed.mbps=8"}) {
    for (const char* jitter : {"path.2.jitter_ms=0", "path.2.jitter_ms=20"}) {
      const Report report = far_edges(
          {rate, jitter, "seconds=7", "path.2.rtt_ms=2", "path.2.loss=0.03",
           R"(fault=[{at_s=1,do="drop_large",node="source",peer="af-edge-0",bytes=1000,for_s=60}])"});
      EXPECT_THAT(report.troubles, Contains(Key(HasSubstr("drops large")))) << rate << jitter;
      EXPECT_THAT(report.troubles, Not(Contains(Key(HasSubstr("too thin"))))) << rate << jitter;
    }
  }
}

TEST(Failover, ARelayPassesOnMoreFeedsThanOneHelloNames) {
  std::string feeds;
  for (int feed = 0; feed < 67; ++feed)
    feeds += R"({regions=["af"],name="f)" + std::to_string(feed) + R"("},)";
  const Report report = far_edges(
      {"seconds=1", "feed.mbps=0.1", "feed.fps=5", "feed.keyframe_every=5", "region.na.relays=1",
       "region.af.relays=1", "path.2.rtt_ms=40", "path.2.loss=0", "extra_feed=[" + feeds + "]",
       R"(fault=[{at_s=-8,do="cut",node="source",peer="af-*"}])"});
  EXPECT_EQ(report.due, 68 * 5);
  EXPECT_EQ(report.missed, 0) << to_text(report);
}

TEST(Stalls, OfUnderSevenMillisecondsCostNothingWhereAllEdgesShareAFarRegion) {
  const Report report = far_edges(
      {"seconds=4", "feed.mbps=0.5", "region.af.edges=3", "region.af.relays=2", "path.1.rtt_ms=20",
       "path.2.loss=0.03",
       R"(fault=[{at_s=0.1,do="stall",node="af-edge-*",for_s=0.0065,scatter_s=0.08,times=38,every_s=0.1}])"});
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
}

/// The checker knows of a change of encoder only from the sources' logs.
TEST(Failover, TheWaitForASecondEncodersKeyframeIsNotCountedAsMissed) {
  const Report report =
      simulate(World(parse_scenario(random_world("takeover", 2), "takeover", {})));
  EXPECT_EQ(report.missed, 0) << to_text(report);
}

void expect_mixed_worlds_kept(std::initializer_list<std::uint64_t> seeds) {
  for (const std::uint64_t seed : seeds) {
    const Report report = simulate(World(parse_scenario(random_world("mixed", seed), "mixed", {})));
    EXPECT_TRUE(report.promises_kept()) << to_text(report);
  }
}

/// In these worlds a relay is throttled or degraded after the edges have learnt to shun the other.
TEST(Failover, AnEdgeDoesNotBlameItselfForItsRelay) {
  expect_mixed_worlds_kept({2818, 2979, 3195});
}

/// In these a relay is throttled to less than one feed, and the standby is 300 ms away.
TEST(Failover, AFarEdgeLeavesARelayThatTricklesInTime) { expect_mixed_worlds_kept({2813, 3344}); }

}  // namespace
}  // namespace lockstep::lab
