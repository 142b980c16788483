// Each of these worlds is what was left of a random one once every needless fault had been removed.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/sim/simulation.h"

namespace lockstep::lab {
namespace {

using testing::IsEmpty;
using Lines = std::vector<std::string>;

constexpr std::string_view kTwoSides = R"(
latency_ms = 1200
feed = {mbps=1, fps=50, keyframe_every=25, keyframe_weight=6, size_spread=0.3, paced=false}
clocks = {offset_ms=[-2000, 2000], drift_ppm=[-50, 50]}
source = {region='s', standby=true}
region = [{name='s', relays=0, edges=0}, {name='a', relays=1, edges=1}, {name='b', relays=1, edges=1}]
path = [{between=['s', 's'], rtt_ms=10, loss=0.01, jitter_ms=2}, {between=['a', 'a'], rtt_ms=20, loss=0.01, jitter_ms=2},
        {between=['b', 'b'], rtt_ms=20, loss=0.01, jitter_ms=2}, {between=['s', 'a'], rtt_ms=80, loss=0.01, jitter_ms=2},
        {between=['s', 'b'], rtt_ms=60, loss=0.01, jitter_ms=2}, {between=['a', 'b'], rtt_ms=120, loss=0.01, jitter_ms=2}]
)";

constexpr const char* kTwoMuxers = "source.leg=[{at='source'}, {at='standby', second_muxer=true}]";
constexpr const char* kSlates =
    "source.leg=[{at='source'}, {at='standby'}, {at='source', slate=true}, "
    "{at='standby', slate=true}]";

std::string fault(double at, std::string_view action, std::string_view node, double seconds) {
  return fmt::format("{{at_s={}, do='{}', node='{}', for_s={}}}", at, action, node, seconds);
}

/// The source and region a on one side, and the standby and region b on the other.
std::string split(double at, double seconds) {
  Lines cuts;
  for (const char* one : {"source", "a"}) {
    for (const char* other : {"standby", "b"}) {
      cuts.push_back(fmt::format("{{at_s={}, do='cut', node='{}', peer='{}', for_s={}}}", at, one,
                                 other, seconds));
    }
  }
  return fmt::format("{}", fmt::join(cuts, ", "));
}

Report run(int seconds, Lines settings, const Lines& faults) {
  settings.push_back(fmt::format("seconds={}", seconds));
  settings.push_back(fmt::format("fault=[{}]", fmt::join(faults, ", ")));
  return simulate(World(parse_scenario(kTwoSides, "two sides", settings)));
}

/// Every breach but for frames that were lost, or late in coming back.
Lines wrong_answers(const Report& report) {
  Lines found;
  for (const Breach& breach : report.breaches) {
    if (breach.kind != "missed" && breach.kind != "slow_recovery")
      found.push_back(fmt::format("{} at {}: {}", breach.kind, breach.node, breach.detail));
  }
  return found;
}

TEST(TwoSources, WithTwoMuxersNumberTheirSegmentsAlikeInASplit) {
  for (const char* stream : {"feed.tone=false", "feed.tone=true"})
    EXPECT_THAT(wrong_answers(run(7, {kTwoMuxers, stream}, {split(1.03, 3)})), IsEmpty()) << stream;
}

TEST(TwoSources, FindEachOtherInTheSameRoundOfALoopAfterASplit) {
  const Report report = run(24, {"feed.loop={groups=15, stamps_run_on=false}"},
                            {split(2.148, 9.415), fault(14.5, "mute", "standby", 1)});
  EXPECT_THAT(wrong_answers(report), IsEmpty());
  EXPECT_EQ(report.missed, 0);
}

TEST(TwoSources, TimeSoundAlikeAfterALossThatOnlyOneHasHad) {
  const Lines sound{"feed.sound_alone=true", "feed.keyframe_weight=1", "feed.fps=46.875",
                    "feed.mbps=0.352",       "feed.size_spread=0",     "source.input.rtp=true"};
  EXPECT_THAT(
      wrong_answers(run(5, sound, {split(1, 9), fault(2.825, "cut_input", "standby", 0.4)})),
      IsEmpty());
}

TEST(TwoSources, LeaveNumbersForAnOutageOfBothInputsAcrossWhichTheLeadPasses) {
  const Report report =
      run(11, {"source.input.lag_ms=-2000", "source.input.rtp=true"},
          {fault(-10.5, "kill", "standby", 5), fault(1, "cut_input", "standby", 4.6),
           fault(3, "cut_input", "source", 4.6)});
  EXPECT_THAT(wrong_answers(report), IsEmpty());
}

TEST(TwoSources, AreNotPlacedByTheirSlates) {
  EXPECT_THAT(wrong_answers(run(1, {"source.input.lag_ms=-2942", kSlates}, {})), IsEmpty());
}

TEST(TwoSources, ShareNoRtpNumberWhenOneFallsBackToItsSlateInASplit) {
  const Report report = run(8, {kSlates}, {split(1, 12), fault(3.5, "cut_input", "standby", 0.9)});
  for (const Breach& breach : report.breaches) EXPECT_NE(breach.kind, "rtp_reused");
}

TEST(TwoSources, ShowNoSlateWhileEitherHasTheMatch) {
  for (const int lag : {0, 100, -300}) {
    const Report report =
        run(8, {kSlates, fmt::format("source.input.lag_ms={}", lag)},
            {fault(-10.5, "kill", "standby", 5), fault(1, "cut_input", "source", 5)});
    EXPECT_THAT(wrong_answers(report), IsEmpty()) << lag;
    EXPECT_EQ(report.not_played, 0) << lag;
  }
}

TEST(TwoSources, PlayTheMatchAfterASlateThatEdgesHaveSeenBefore) {
  const Report report =
      run(24, {kSlates},
          {fault(0, "stop_encoder", "source", 6), fault(13, "stop_encoder", "source", 4),
           fault(14.5, "kill", "source", 20)});
  EXPECT_THAT(wrong_answers(report), IsEmpty());
  // A leg must be back for two seconds, and bring a keyframe, before it ends a slate.
  EXPECT_LE(report.not_played_at_worst_edge, 2 * (100 + 25)) << to_text(report);
}

TEST(TwoSources, BorrowOnTimeFromAnInputThatWasJustHeldUp) {
  const Report report = run(4, {"source.leg=[{at='source', rtp=true}, {at='standby', rtp=true}]"},
                            {"{at_s=1.03, do='hold_leg', node='standby', leg=1, for_s=0.085}",
                             fault(1.107, "cut_input", "source", 0.124)});
  EXPECT_THAT(wrong_answers(report), IsEmpty());
  EXPECT_EQ(report.not_played, 0);
}

TEST(TwoSources, FindAStandbyThatLagsInTheSameRoundOfALoop) {
  const Report report =
      run(8, {"source.input.lag_ms=536", "feed.loop={groups=21, stamps_run_on=false}"},
          {split(3.8, 1.1)});
  EXPECT_THAT(wrong_answers(report), IsEmpty());
  EXPECT_LE(report.missed_at_worst_edge, 12);
}

TEST(TwoSources, ShareNoRtpNumberWhenASlateFollowsABrokenPicture) {
  for (const double split_at : {1.0, 2.35}) {
    const Report report = run(10, {kSlates, "feed.paced=true"},
                              {split(split_at, 12), fault(2.15, "cut_input", "source", 0.8)});
    for (const Breach& breach : report.breaches) EXPECT_NE(breach.kind, "rtp_reused") << split_at;
  }
}

TEST(TwoSources, PlayTheNextRoundOfALoopAtEdgesThatHadFallenBehind) {
  const Report report = run(
      12,
      {"source.leg=[{at='source', rtp=true}, {at='source', rtp=true, lag_ms=2500}, {at='standby'}]",
       "feed.loop={groups=32, stamps_run_on=false}"},
      {split(0, 8.4), "{at_s=2.7, do='cut_leg', node='source', leg=0, for_s=20}"});
  // They skip the 2.5 s by which they were behind.
  EXPECT_LE(report.missed_at_worst_edge, 125 + 25) << to_text(report);
}

TEST(TwoSources, KeepThePromiseThatEachShrunkWorldBroke) {
  const std::vector<std::pair<std::string, std::string>> worlds{
      {"lost-sound", "part_differs"},
      {"hidden-loss", "unlogged"},
      {"low-count", "rtp_reused"},
      {"restart-with-fields", "skew"},
      {"restart-on-slate", "skew"},
      {"program-goes-back", "unlogged"},
      {"backlog-after-loan", "repeated"},
      {"many-margins", "rtp_reused"},
      {"restart-behind", "unlogged"},
      {"older-than-leader", "early"},
      {"spares-space-a-burst", "skew"},
      {"margin-in-last-term", "rtp_differs"},
      {"spare-ended-by-silence", "rtp_reused"},
      {"spares-before-leader-knows", "rtp_reused"},
      {"offset-outlasts-a-cut", "late"},
      {"far-leg-beside-a-split", "skew"},
      {"loss-in-the-overlap", "rtp_reused"},
      {"standby-that-does-not-lend", "rtp_reused"}};
  for (const auto& [name, kind] : worlds) {
    const Report report = simulate(World(
        load_scenario(fmt::format("{}/scenarios/splits/{}.toml", LOCKSTEP_SOURCE_DIR, name), {})));
    EXPECT_THAT(wrong_answers(report),
                testing::Each(testing::Not(testing::StartsWith(kind + " at"))))
        << name;
  }
}

TEST(TwoSources, ABackupEncoderOnAFarLegShowsNoMomentAgain) {
  const Report report = simulate(World(load_scenario(
      LOCKSTEP_SOURCE_DIR "/scenarios/found/lagging-backup-encoder-repeats.toml", {})));
  EXPECT_THAT(wrong_answers(report), testing::IsEmpty()) << to_text(report);
}

TEST(TwoSources, ALeaderThatIsReplacedWhileItsLegIsHeldSignsNoLateSpare) {
  const Report report = simulate(World(load_scenario(
      LOCKSTEP_SOURCE_DIR "/scenarios/found/held-leg-parts-sites.toml", {"seconds=10"})));
  EXPECT_THAT(wrong_answers(report), testing::IsEmpty()) << to_text(report);
}

/// A scenario that once gave a wrong answer, and the seconds that it takes to come to it.
class FoundWorld : public testing::TestWithParam<std::pair<const char*, int>> {};
INSTANTIATE_TEST_SUITE_P(
    TwoSources, FoundWorld,
    testing::Values(
        std::pair("tail-of-another-run-plays", 8), std::pair("stalled-source-hides-its-count", 14),
        std::pair("twins-stop-at-different-frames", 10),
        std::pair("loan-crosses-lenders-new-muxer", 19),
        std::pair("stamps-from-another-timeline", 16), std::pair("restart-on-a-slower-leg", 9),
        std::pair("loan-overtakes-a-quicker-leg", 9), std::pair("cut-in-a-burst-is-unlogged", 30),
        std::pair("loan-fills-a-counted-cut", 33), std::pair("count-moves-beside-spares", 7),
        std::pair("spares-overtake-a-quicker-leg", 28),
        std::pair("unsigned-slate-counts-as-a-gap", 9), std::pair("cut-keeps-the-old-lag", 30),
        std::pair("placed-standby-passes-for-another", 31),
        std::pair("tail-after-a-silence-plays", 33),
        std::pair("loop-pairs-with-its-last-round", 16), std::pair("lag-outlasts-a-slate", 37),
        std::pair("held-tables-leave-alone", 7), std::pair("spare-beside-a-new-muxer", 7),
        std::pair("new-stamps-hide-a-lag", 12), std::pair("seam-hides-a-short-count", 7),
        std::pair("late-frames-meet-spares", 14)),
    [](const auto& world) {
      std::string name = world.param.first;
      std::ranges::replace(name, '-', '_');
      return name;
    });

TEST_P(FoundWorld, GivesNoWrongAnswer) {
  const auto [name, seconds] = GetParam();
  const Report report = simulate(
      World(load_scenario(std::string(LOCKSTEP_SOURCE_DIR "/scenarios/found/") + name + ".toml",
                          {"seconds=" + std::to_string(seconds)})));
  EXPECT_THAT(wrong_answers(report), testing::IsEmpty()) << to_text(report);
}

TEST(TwoSources, NameAPartByItsBytesIfThereIsNoTimeToWaitForSound) {
  const Report report = simulate(World(
      load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/splits/lost-sound.toml", {"latency_ms=900"})));
  EXPECT_THAT(wrong_answers(report),
              testing::Each(testing::Not(testing::StartsWith("part_differs at"))));
}

}  // namespace
}  // namespace lockstep::lab
