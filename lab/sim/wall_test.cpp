// What the wall says of a whole simulated cluster, checked against what was done to it.

#include <gmock/gmock.h>

#include "app/status/assessment.h"
#include "lab/sim/simulation.h"

namespace lockstep::lab {
namespace {

/// Calls `look` ten times a second with the second, and with what the source then shows.
void watch(std::vector<std::string> overrides,
           const std::function<void(double, const Snapshot&)>& look) {
  overrides.insert(overrides.end(), {"feed.mbps=0.5", "region.af.relays=2", "region.af.edges=3",
                                     "path.1.rtt_ms=200", "path.1.loss=0.05"});
  const World world(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/one-path.toml", overrides));
  simulate(world, {.on_views = [&](TrueTime now, std::vector<FeedView> views) {
             if (now < kMeasuredStart || now > world.measured_end()) return;
             Snapshot snapshot;
             snapshot.own = views.at(0).status;
             snapshot.cluster = views.at(0).cluster;
             look(second_of(now), snapshot);
           }});
}

TEST(Wall, KnowsOfADeadEdgeWithinTwoSecondsAndOfItsReturn) {
  watch({"seconds=14", R"(fault=[{at_s=3,do="kill",node="af-edge-1",for_s=4}])"},
        [](double second, const Snapshot& snapshot) {
          const std::string headline = assess(snapshot).headline;
          if (second < 3) {
            EXPECT_EQ(headline, "All 3 edges are playing") << second;
          } else if (second > 13) {
            EXPECT_EQ(headline, "All 3 edges are playing, 1 with gaps") << second;
            EXPECT_TRUE(assess(snapshot).is_seen_by_viewers) << second;
          } else if (second >= 5 && second < 7) {
            EXPECT_EQ(headline, "1 of 3 edges is not playing") << second;
          }
        });
}

TEST(Wall, CallsNoEdgeSilentBecauseItsRelayDied) {
  watch({"seconds=10", R"(fault=[{at_s=2,do="kill",node="busiest-relay",for_s=20}])"},
        [](double second, const Snapshot& snapshot) {
          EXPECT_EQ(assess(snapshot).headline, "All 3 edges are playing") << second;
        });
}

TEST(Wall, ASiteWhoseHostsAreFrozenInTurnMissesNothing) {
  std::uint64_t missed_by_hosts = 0;
  watch({"seconds=22", "region.af.twins=true",
         R"(fault=[{at_s=1,do="pause",node="af-edge-0",for_s=4},
                   {at_s=10,do="pause",node="af-twin-0",for_s=4}])"},
        [&](double second, const Snapshot& snapshot) {
          EXPECT_THAT(assess(snapshot).headline, testing::StartsWith("All 3 sites are playing"));
          const SiteView& site = snapshot.cluster.sites.at(0);
          EXPECT_EQ(site.tally.frames_missed, 0U) << second;
          if (second > 3 && second < 5) {
            EXPECT_TRUE(count_hosts(site, snapshot.cluster).on_one_host()) << second;
          }
          missed_by_hosts = 0;
          for (const size_t host : site.hosts) {
            missed_by_hosts += snapshot.cluster.nodes[host].tally.recently_missed;
          }
        });
  EXPECT_GT(missed_by_hosts, 400U);
}

TEST(Wall, IsNeverRedWhileTheEncoderIsBack) {
  bool was_red = false;
  watch({"seconds=10", R"(fault=[{at_s=1,do="stop_encoder",node="source",for_s=3}])"},
        [&](double second, const Snapshot& snapshot) {
          const bool is_red = assess(snapshot).is_seen_by_viewers;
          was_red = was_red || is_red;
          EXPECT_FALSE(is_red && second > 4.5) << second;
        });
  EXPECT_TRUE(was_red);
}

TEST(Wall, ShowsAnEdgeThatIsRevokedAsThatAndNeverAsAFault) {
  std::string headline;
  watch({"seconds=12", R"(fault=[{at_s=2,do="revoke",node="af-edge-1"}])"},
        [&](double second, const Snapshot& snapshot) {
          headline = assess(snapshot).headline;
          EXPECT_LT(assess(snapshot).severity, Severity::kError) << second;
        });
  EXPECT_EQ(headline, "Both edges are playing");
}

}  // namespace
}  // namespace lockstep::lab
