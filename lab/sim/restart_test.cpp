#include <gmock/gmock.h>

#include "lab/sim/simulation.h"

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

TEST(Restart, AnEdgeIsBackInTimeBehindAnUpload) {
  const std::string faults =
      "fault=[{at_s=0, do='throttle', node='*-twin-1', mbps=8, queue_ms=300}, "
      "{at_s=1, do='download', node='*-twin-1', rtt_ms=30, upload=true, for_s=60}, "
      "{at_s=9, do='drain', node='*-twin-1', for_s=3, scatter_s=1}]";
  const Report report =
      run("twins.toml", {"region.*.edges=2", "feed.mbps=2", "seconds=17", faults});
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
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
