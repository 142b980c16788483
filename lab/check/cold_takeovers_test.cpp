#include "lab/check/cold_takeovers.h"

#include <gtest/gtest.h>

namespace lockstep::lab {
namespace {

/// How many are excused where an edge plays the first source until slot 100, and `successor` from
/// `back` on. Keyframes are a second apart, at 50 frames a second.
size_t excused(std::vector<std::string> settings, size_t back, bool is_logged = true,
               NodeIndex successor = 1) {
  settings.insert(settings.begin(), "fault=[{at_s=2, for_s=20, node='source', do='kill'}]");
  const World world{load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/takeover.toml", settings)};
  Record record{.world = &world, .nodes = std::vector<NodeRecord>(world.size())};
  record.faults = world.faults();
  for (size_t slot = 0; slot < 500; ++slot)
    record.slots.push_back({{{{kMeasuredStart + (20ms * slot), {}, 1, slot % 50 == 0}}}});
  record.nodes[0].epochs.push_back(1);
  record.nodes[successor].epochs.push_back(2);
  NodeRecord& edge = record.nodes[world.first_edge()];
  edge.outputs.assign(100, {0, 0, 1});
  edge.outputs.resize(back);
  edge.outputs.resize(record.slots.size(), {0, 0, 1});
  edge.playings = {{record.output_time(edge, 0), 1}, {record.output_time(edge, back), 2}};
  if (is_logged) edge.gaps.push_back({record.output_time(edge, back), 2, 100, back - 1});
  return slots_lost_in_cold_takeovers(record, edge).size();
}

TEST(ColdTakeovers, NothingIsExcusedWhereTheStandbyWasLevel) {
  for (const char* lag : {"0", "700", "-700"})
    EXPECT_EQ(excused({std::string("source.input.lag_ms=") + lag}, 200), 0) << lag;
}

TEST(ColdTakeovers, TheCutLastsUntilTheFirstKeyframeAfterTheHorizon) {
  for (const char* cold : {"source.input.lag_ms=3000", "feed.scrambled=true"}) {
    EXPECT_EQ(excused({cold}, 200), 100) << cold;
    EXPECT_EQ(excused({cold}, 250), 100) << cold;
  }
}

TEST(ColdTakeovers, AStandbyThatIsAheadLeapsOverTheDifferenceToo) {
  EXPECT_EQ(excused({"source.input.lag_ms=-2000"}, 400), 200);
}

TEST(ColdTakeovers, NothingIsExcusedWhereNothingHasFailed) {
  EXPECT_EQ(excused({"feed.scrambled=true", "fault=[]"}, 200), 0);
}

TEST(ColdTakeovers, TheCutMustBeLoggedAndToTheOtherSource) {
  EXPECT_EQ(excused({"feed.scrambled=true"}, 200, /*is_logged=*/false), 0);
  EXPECT_EQ(excused({"feed.scrambled=true"}, 200, /*is_logged=*/true, /*successor=*/0), 0);
}

}  // namespace
}  // namespace lockstep::lab
