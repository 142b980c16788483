#include <fmt/format.h>
#include <gmock/gmock.h>

#include <filesystem>

#include "lab/sim/test_seeds.h"
#include "lab/world/random_world.h"
#include "lab/world/world_options.h"

namespace lockstep::lab {
namespace {

TEST(Input, OutagesAndRestartsInMidPictureGiveNoBrokenOrMistimedFrame) {
  for (const double mbps : {0.5, 4.0}) {
    for (int seed = 1; seed <= 4; ++seed) {
      const Report report = simulate(
          World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/input-outages.toml",
                              {fmt::format("feed.mbps={}", mbps), fmt::format("seed={}", seed)})));
      EXPECT_TRUE(report.promises_kept()) << to_text(report);
    }
  }
}

TEST(Input, OddInputsGiveNoWrongOrMistimedFrameAndAnExactLog) {
  for (const auto& file :
       std::filesystem::directory_iterator(LOCKSTEP_SOURCE_DIR "/scenarios/inputs")) {
    const Report report = simulate(World(load_scenario(file.path(), {})));
    EXPECT_TRUE(report.promises_kept()) << to_text(report);
  }
}

TEST(Input, HardInputsGiveNoBrokenOrRepeatedPicture) {
  for (const auto& file :
       std::filesystem::directory_iterator(LOCKSTEP_SOURCE_DIR "/scenarios/pictures")) {
    const Report report = simulate(World(load_scenario(file.path(), {})));
    for (const Breach& breach : report.breaches) {
      ASSERT_THAT(breach.kind,
                  testing::Not(testing::AnyOf("corrupt", "partial", "repeated", "out_of_order")))
          << to_text(report);
    }
  }
}

TEST(Input, CutsLoansAndRewindsMayCostFramesButGiveNoWrongAnswer) {
  for (const std::string name :
       {"found/cut-at-a-second-field", "found/rewind-between-fields",
        "found/stalled-program-and-a-loss", "found/partial-picture-after-a-loan",
        "found/lone-source-restarts-with-fields", "found/loan-repeats-across-a-new-muxer",
        "found/early-beside-a-change-of-leg", "found/unmeasured-leg-leads-early",
        "found/raw-fields-lose-their-merge", "found/outage-forgets-a-legs-skew",
        "found/sound-on-legs-miscounted", "found/unmeasured-leg-repairs-late",
        "found/restart-lies-in-an-old-hole", "found/restart-passes-for-a-loss",
        "found/loan-in-a-multiplex-is-partial", "found/slate-leg-pauses",
        "found/restart-while-source-is-deaf", "pictures/lent-rest-of-a-frame"}) {
    const Report report =
        simulate(World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/" + name + ".toml", {})));
    for (const Breach& breach : report.breaches) EXPECT_EQ(breach.kind, "missed") << name;
  }
}

TEST(Input, TwoSourcesPassOnARestartedEncodersTablesOnce) {
  for (const double silence : {0.3, 0.45, 0.7}) {
    const Report report = simulate(World(load_scenario(
        LOCKSTEP_SOURCE_DIR "/scenarios/one-path.toml",
        {"seconds=6", "feed.mbps=1", "source.standby=true",
         fmt::format("fault=[{{at_s=2.25, do='stop_encoder', node='source', for_s={}}}]",
                     silence)})));
    EXPECT_TRUE(report.promises_kept()) << to_text(report);
  }
}

TEST(Input, PicturesThatALoanBringsKeepTheirTimes) {
  const auto cut = [](const char* source, double at, double length) {
    return fmt::format("{{at_s={}, do='cut_input', node='{}', for_s={}, times=8, every_s=1.013}}",
                       at, source, length);
  };
  // In a still picture nothing shows where the loan meets the source's own input again. And a
  // lender that has a hole too goes on only with its next picture.
  for (const auto& [is_still, faults] :
       {std::pair(true, cut("source", 1, 0.008)),
        std::pair(false, cut("source", 1, 0.25) + "," + cut("standby", 0.9, 0.2))}) {
    const Report report = simulate(World(load_scenario(
        LOCKSTEP_SOURCE_DIR "/scenarios/one-path.toml",
        {"seconds=10", "feed.mbps=2", "feed.fps=30", "feed.paced=true", "source.standby=true",
         "source.input.rtp=true", "feed.tone=true", fmt::format("feed.still={}", is_still),
         fmt::format("fault=[{}]", faults)})));
    EXPECT_TRUE(report.promises_kept()) << to_text(report);
  }
}

TEST(Input, ALoanFromAnInputThatIsAheadKeepsItsPace) {
  const Report report = simulate(World(load_scenario(
      LOCKSTEP_SOURCE_DIR "/scenarios/one-path.toml",
      {"seconds=10", "feed.mbps=2", "feed.fps=30", "feed.paced=true", "feed.still=true",
       "source.standby=true", "source.input.rtp=true", "source.input.lag_ms=-150",
       "fault=[{at_s=1, do='cut_input', node='source', for_s=0.008, times=8, every_s=1.013}]"})));
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
}

TEST(Input, ASocketThatOverflowsCostsWholeFramesOfItsOwnFeedOnly) {
  // Each keyframe of the first feed is more than a socket holds, and comes with the other's.
  const Report report = simulate(World(load_scenario(
      LOCKSTEP_SOURCE_DIR "/scenarios/one-path.toml",
      {"seconds=2", "feed={mbps=45, fps=10, keyframe_every=10, keyframe_weight=100, size_spread=0}",
       "extra_feed=[{name='small', regions=['af'], mbps=1, keyframe_weight=2}]"})));
  for (const Breach& breach : report.breaches) {
    EXPECT_EQ(breach.kind, "missed") << breach.detail;
    EXPECT_EQ(breach.feed, "");
  }
  EXPECT_GT(report.missed, 0);
}

class KindOfStream : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(Options, KindOfStream,
                         testing::Values("--sound-alone", "--programs", "--scrambled",
                                         "--few-stamps", "--legs", "--loops", "--two-muxers",
                                         "--slate-legs"));

TEST_P(KindOfStream, KeepsEveryPromiseWhileNothingFails) {
  const Report report =
      simulate(World(parse_scenario(with_options(random_world("splits", 1), {GetParam()}), "quiet",
                                    {"seconds=8", "fault=[]", "feed.hiccup=[]"})));
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
  EXPECT_GT(report.due, 100);
}

TEST(Input, ASecondLegCoversForTheFirstAndASlateForBoth) {
  const auto run = [](const char* cuts) {
    return simulate(World(
        load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/one-path.toml",
                      {"seconds=10", "feed.mbps=1",
                       "source.leg=[{at='source', rtp=true}, {at='source', rtp=true, lag_ms=5}, "
                       "{at='source', slate=true}]",
                       fmt::format("fault=[{{at_s=1, for_s=3, node='source', {}}}]", cuts)})));
  };
  const Report one = run("do='cut_leg', leg=0");
  EXPECT_TRUE(one.promises_kept()) << to_text(one);
  EXPECT_EQ(one.not_played, 0);
  const Report both = run("do='cut_input'");
  EXPECT_TRUE(both.promises_kept()) << to_text(both);
  EXPECT_GT(both.not_played, 3 * 60);
}

Report simulate_split_with_input_troubles(int seed) {
  const std::vector<std::string> options{"--input-dropouts", "--input-lag", "--recurring-content"};
  return simulate(
      World(parse_scenario(with_options(random_world("splits", seed), options), "all")));
}

TEST(Input, RandomWorldsWithEveryTroubleAtTheInputPlayOnlyTheEncodersPicturesInOrder) {
  for (int seed = 64; seed < 64 + seeds_to_run(4); ++seed) {
    const Report report = simulate_split_with_input_troubles(seed);
    for (const Breach& breach : report.breaches) {
      EXPECT_THAT(breach.kind, testing::Not(testing::AnyOf("corrupt", "partial", "repeated",
                                                           "out_of_order", "rtp_back")))
          << to_text(report);
    }
  }
}

TEST(Input, AStalledMachineOrASenderThatCatchesUpMovesNoFrame) {
  for (int seed = 1; seed <= seeds_to_run(6); ++seed) {
    const std::string world = with_options(random_world("splits", seed), {"--hold-ups"});
    const Report report = simulate(World(parse_scenario(world, "hold-ups", {"feed.mbps=1"})));
    for (const Breach& breach : report.breaches) {
      EXPECT_THAT(breach.kind, testing::Not(testing::AnyOf("early", "late", "skew", "unlogged")))
          << to_text(report);
    }
  }
}

TEST(Input, ScrambledFieldsAfterALossDoNotPassForAHoldUp) {
  const std::string world = with_options(random_world("splits", 107), any_options(107));
  const Report report = simulate(World(parse_scenario(world, "fields", {"feed.mbps=1"})));
  for (const Breach& breach : report.breaches) EXPECT_NE(breach.kind, "early") << breach.detail;
}

TEST(Input, AHoldUpThatTheLatencyHasRoomForCostsNoFrame) {
  for (const char* how : {"for_s=0.1", "for_s=0.7", "for_s=0.7, speed=1.5"}) {
    const Report report = simulate(World(load_scenario(
        LOCKSTEP_SOURCE_DIR "/scenarios/one-path.toml",
        {"seconds=10", "feed.mbps=1", "source.leg=[{at='source', rtp=true}]",
         fmt::format(
             "fault=[{{at_s=1, do='hold_leg', node='source', leg=0, times=3, every_s=3, {}}}]",
             how)})));
    EXPECT_TRUE(report.promises_kept()) << to_text(report);
    EXPECT_EQ(report.not_played, 0) << how;
  }
}

TEST(Input, SourcesWhoseInputsAreOverASecondApartNumberSegmentsAlike) {
  for (const Breach& breach : simulate_split_with_input_troubles(55).breaches)
    EXPECT_THAT(breach.kind, testing::Not(testing::StartsWith("segment"))) << breach.detail;
}

}  // namespace
}  // namespace lockstep::lab
