// A server's room and pace: for a feed whose rate steps, and where only some relays fit.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/sim/simulation.h"

namespace lockstep::lab {
namespace {

/// In how many of the first `seeds` no frame is missed.
int clean_runs(int seeds, const std::string& name, std::vector<std::string> overrides) {
  int clean = 0;
  overrides.emplace_back();
  for (int seed = 1; seed <= seeds; ++seed) {
    overrides.back() = fmt::format("seed={}", seed);
    const Report report = simulate(
        World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/" + name + ".toml", overrides)));
    clean += report.promises_kept() && report.missed == 0 ? 1 : 0;
  }
  return clean;
}

TEST(Room, AKickOffAtARateNeverSeenCostsNoFrameWithLittleSlack) {
  EXPECT_GE(clean_runs(8, "one-path",
                       {"seconds=6", "latency_ms=300", "feed.slate={until_s=3, mbps=0.25}"}),
            7);
}

TEST(Room, ANewPlanWaitsForTheFeedOnAFullUplink) {
  const World world(
      load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/found/plan-on-a-full-uplink.toml"));
  EXPECT_EQ(simulate(world).missed, 0);
}

TEST(Room, APlanAddsAFeedAndCostsNoFrame) {
  EXPECT_EQ(clean_runs(1, "new-plan",
                       {"feed.mbps=1", "region.*.edges=2", "seconds=18",
                        "fault=[{at_s=2, do='plan', adds='studio'}, {at_s=12, do='plan'}]"}),
            1);
}

TEST(Room, AStillPictureKeepsItsKeyframesOfAMegabyte) {
  EXPECT_GE(clean_runs(8, "one-path",
                       {"seconds=12", "latency_ms=500", "feed.keyframe_every=300",
                        "feed.keyframe_weight=75",
                        "feed.slate={until_s=60, mbps=0.1, full_keyframes=true}"}),
            7);
}

TEST(Room, RelaysThatFittedOnlyInTheSlateCostNoFrameAtKickOff) {
  EXPECT_GE(clean_runs(5, "found/scarce-kick-off", {}), 4);
}

TEST(Room, ASickRelayGivesUpTheOnlySeat) {
  EXPECT_GE(clean_runs(10, "found/sick-relay-keeps-seat", {"seconds=18"}), 7);
}

// Before that rule, these runs missed 473 frames.
TEST(Room, ARelayThatCannotPassAFeedOnGivesUpTheOnlySeat) {
  std::uint64_t missed = 0;
  for (int seed = 1; seed <= 6; ++seed) {
    missed += simulate(World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/found/dead-end.toml",
                                           {"seed=" + std::to_string(seed)})))
                  .missed;
  }
  EXPECT_LT(missed, 250);
}

TEST(Room, EveryFeedStaysWholeWhenTheSourceHasRoomForLittleMoreThanOneCopy) {
  EXPECT_EQ(clean_runs(2, "cliffs/feeds-source-sags", {"seconds=8", "region.*.edges=1"}), 2);
}

TEST(Room, TheBacklogOfASagDelaysAllFeedsAndSpoilsNone) {
  EXPECT_GE(clean_runs(4, "found/source-sags-to-the-least", {"seconds=6", "region.*.edges=1"}), 2);
}

TEST(Room, APolicerAtTheSourceIsNotFloodedAndCostsNoFrame) {
  EXPECT_EQ(
      clean_runs(
          2, "cliffs/feeds-source-sags",
          {"seconds=8", "region.*.edges=1",
           "fault=[{at_s=1, do='throttle', node='source', mbps=40, policer=true, bucket_kb=64}]"}),
      2);
}

TEST(Room, AShortUplinkGivesTheStandbyNoFeed) {
  const Report report =
      simulate(World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/cliffs/feeds-source-sags.toml",
                                   {"seconds=8", "region.*.edges=1", "source.standby=true"})));
  EXPECT_EQ(report.missed, 0);
  EXPECT_FALSE(report.warnings.contains("epoch")) << to_text(report);
}

TEST(Room, ASourcesTwoThinLinesAddUp) {
  EXPECT_EQ(clean_runs(3, "found/stated-server-lines", {"seconds=20"}), 3);
  EXPECT_EQ(clean_runs(3, "found/thin-server-lines", {}), 3);
}

}  // namespace
}  // namespace lockstep::lab
