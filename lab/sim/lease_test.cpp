// The lease must stop the smaller side of a split, and must not darken a set that has only lost
// machines.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/check/log_line.h"
#include "lab/sim/test_seeds.h"

namespace lockstep::lab {
namespace {

using testing::IsEmpty;

/// A thin feed, for speed.
Report run(const std::string& name, std::vector<std::string> settings = {}) {
  settings.insert(settings.begin(), {"seconds=28", "feed.mbps=0.2"});
  return simulate(World(load_scenario(
      fmt::format("{}/scenarios/dark/{}.toml", LOCKSTEP_SOURCE_DIR, name), settings)));
}

std::vector<std::string> wrong_answers(const Report& report) {
  std::vector<std::string> found;
  for (const Breach& breach : report.breaches) {
    if (breach.kind != "missed" && breach.kind != "slow_recovery") found.push_back(breach.kind);
  }
  return found;
}

bool names_the_override(const Report& report) {
  return std::ranges::any_of(report.troubles, [](const auto& trouble) {
    return trouble.first.find("run `lockstep take-lease`") != std::string::npos;
  });
}

std::string name_of(const testing::TestParamInfo<std::string>& info) {
  std::string name = info.param;
  std::ranges::replace(name, '-', '_');
  return name;
}

class Losses : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(Dark, Losses,
                         testing::Values("cascade-1s", "cascade-5s", "power-60-with-relays",
                                         "power-80", "three-of-four-relays-die", "standby-returns",
                                         "leader-and-half-the-relays-die",
                                         "standby-and-half-the-relays-die"),
                         name_of);

TEST_P(Losses, CostNoFrame) {
  const Report report = run(GetParam());
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
  EXPECT_EQ(report.missed + report.lost_in_splits, 0) << to_text(report);
}

class LossesLikeSplits : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(Dark, LossesLikeSplits,
                         testing::Values("power-60-with-standby", "standby-returns-to-60",
                                         "two-rolls"),
                         name_of);

TEST_P(LossesLikeSplits, StallAndNameTheOverride) {
  const Report report = run(GetParam(), {"seconds=30"});
  EXPECT_THAT(wrong_answers(report), IsEmpty()) << to_text(report);
  EXPECT_TRUE(names_the_override(report)) << to_text(report);
}

TEST(Lease, AColdStandbyOnTheSmallerSideOfASplitSignsNothing) {
  const Report report =
      run("two-rolls", {"seconds=20",
                        "fault=[{at_s=5, do='cut', node='standby', peer='source', for_s=8},"
                        "{at_s=5, do='cut', node='standby', peer='a', for_s=8},"
                        "{at_s=5, do='cut', node='standby', peer='c', for_s=8},"
                        "{at_s=5, do='cut', node='b', peer='source', for_s=8},"
                        "{at_s=5, do='cut', node='b', peer='a', for_s=8},"
                        "{at_s=5, do='cut', node='b', peer='c', for_s=8}]"});
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
  for (const EdgeReport& edge : report.edges) {
    EXPECT_EQ(edge.lost_in_splits > 300, edge.name.starts_with("b-")) << edge.name;
    EXPECT_EQ(edge.excused + edge.missed > 0, edge.name.starts_with("b-")) << edge.name;
  }
}

TEST(Lease, EdgesThatReachNoSourceVoteThroughTheRelayThatIsLeft) {
  std::string faults = "fault=[";
  for (const char* source : {"source", "standby"})
    faults += fmt::format("{{at_s=-10, do='cut', node='{}', peer='*-edge-*'}},", source);
  faults +=
      "{at_s=10, do='kill', node='source'}, {at_s=10, do='kill', node='a-relay-0'},"
      "{at_s=10, do='kill', node='a-relay-1'}, {at_s=10, do='kill', node='b-relay-0'},"
      "{at_s=15, do='cut_input', node='standby', for_s=0.05}]";
  const Report report =
      run("three-of-four-relays-die", {"seconds=20", "region.*.twins=false", faults});
  EXPECT_FALSE(names_the_override(report)) << to_text(report);
  EXPECT_THAT(wrong_answers(report), IsEmpty()) << to_text(report);
}

// The votes take up to 400 ms, and a frame that waited for them would have no time for a repair.
// An open bug: one seed loses spares on its far, lossy paths.
TEST(Lease, DISABLED_AHotStandbyDoesNotPauseForItsElection) {
  std::uint64_t missed = 0;
  for (int seed = 1; seed <= seeds_to_run(6); ++seed) {
    Random random(mix(seed));
    const std::string fault = fmt::format("fault=[{{at_s={:.2f}, do='{}', node='source'}}]",
                                          random.between(0, 1), seed % 2 == 0 ? "kill" : "mute");
    missed += simulate(World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/found/far-voters.toml",
                                           {fmt::format("seed={}", seed), fault})))
                  .missed;
  }
  EXPECT_LT(missed, 10);
}

// The spares before its epoch need no votes, and on such paths some are lost in one world of ten.
TEST(Lease, AHotStandbysOwnEpochIsPlayedWhole) {
  std::uint64_t missed = 0;
  for (int seed = 1; seed <= seeds_to_run(6); ++seed) {
    Random random(mix(seed));
    const std::string fault = fmt::format("fault=[{{at_s={:.2f}, do='{}', node='source'}}]",
                                          random.between(0, 1), seed % 2 == 0 ? "kill" : "mute");
    LogLine successor;
    std::map<NodeIndex, FrameNumber> next;
    const auto note_epoch = [&](TrueTime /*when*/, NodeIndex /*node*/, const Event& event) {
      if (event.name != "epoch") return;
      successor = LogLine::from(event);
      next.clear();
    };
    const auto count = [&](TrueTime /*when*/, NodeIndex edge, size_t /*feed*/, const Frame& frame) {
      if (frame.epoch != successor.epoch || successor.first == 0) return;
      FrameNumber& due = next.try_emplace(edge, successor.first).first->second;
      missed += frame.number - std::exchange(due, frame.number + 1);
    };
    simulate(World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/found/far-voters.toml",
                                 {fmt::format("seed={}", seed), fault})),
             {.on_event = note_epoch, .on_frame = count});
    EXPECT_EQ(next.size(), 3) << seed;
  }
  EXPECT_LT(missed, 10);
}

TEST(Lease, PassesToTheNextProgramWhenALeaderIsUpgradedWithItsStandbyDead) {
  const Report report =
      run("three-of-four-relays-die", {"seconds=15",
                                       "fault=[{at_s=3, do='kill', node='standby'},"
                                       "{at_s=8, do='upgrade', node='source'}]"});
  EXPECT_TRUE(report.promises_kept()) << to_text(report);
  EXPECT_EQ(report.not_played, 0) << to_text(report);
}

}  // namespace
}  // namespace lockstep::lab
