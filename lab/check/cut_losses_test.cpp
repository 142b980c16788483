#include "lab/check/cut_losses.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace lockstep::lab {
namespace {

/// A feed of 50 frames a second, with a keyframe each second. Its first leg is out from 2.1 s to
/// 5 s, which is from slot 105 on.
struct Outcome {
  int second_lag_ms = 2000;
  bool second_muxer = false;
  /// The edge lacks the slots from `first` to before `end`.
  size_t first = 105;
  size_t end = 150;
  bool is_logged = true;
  std::string scenario = "one-path";
  std::string faults = "{at_s=2.1, for_s=2.9, node='source', do='cut_leg', leg=0}";

  [[nodiscard]] size_t lost_in_cuts() const {
    const World world(
        load_scenario(fmt::format("{}/scenarios/{}.toml", LOCKSTEP_SOURCE_DIR, scenario),
                      {"feed.fps=50", fmt::format("fault=[{}]", faults),
                       fmt::format("source.leg=[{{at='source', rtp=true}}, "
                                   "{{at='source', rtp=true, lag_ms={}, second_muxer={}}}]",
                                   second_lag_ms, second_muxer)}));
    Record record{.world = &world, .faults = world.faults()};
    NodeRecord edge;
    for (size_t slot = 0; slot < 600; ++slot) {
      record.slots.push_back({{{{kMeasuredStart + (20ms * slot), {}, 1, slot % 50 == 0}}}});
      edge.outputs.push_back({.present = slot < first || slot >= end ? 1U : 0U});
    }
    if (is_logged) edge.holes.push_back(record.output_time(edge, end));
    return slots_lost_in_cuts(record, edge).size();
  }
};

TEST(CutLosses, AreTheWaitForAKeyframeOfALegThatIsNotMerged) {
  EXPECT_EQ(Outcome{}.lost_in_cuts(), 45);
  EXPECT_EQ((Outcome{.second_lag_ms = 0, .second_muxer = true}.lost_in_cuts()), 45);
}

TEST(CutLosses, AreNoneWhereANearCopyHadTheFrames) {
  EXPECT_EQ(Outcome{.second_lag_ms = 150}.lost_in_cuts(), 0);
}

TEST(CutLosses, AreNoneUnlessTheBreakIsLogged) {
  EXPECT_EQ(Outcome{.is_logged = false}.lost_in_cuts(), 0);
}

TEST(CutLosses, EndWhereTheFactsDoHoweverLongTheBreakIs) {
  EXPECT_EQ((Outcome{.second_lag_ms = 200, .end = 300}.lost_in_cuts()), 45);
}

TEST(CutLosses, EndOnceAStandbyThatWorksMustHaveTakenOver) {
  Outcome outcome{.second_lag_ms = 200,
                  .end = 500,
                  .scenario = "takeover",
                  .faults = "{at_s=2.1, for_s=7, node='source', do='cut_input'}"};
  EXPECT_EQ(outcome.lost_in_cuts(), 145);
  outcome.faults += ", {at_s=1, for_s=9, node='standby', do='kill'}";
  EXPECT_GE(outcome.lost_in_cuts(), 345);
}

TEST(CutLosses, AreNoneWithoutAFailure) {
  EXPECT_EQ((Outcome{.first = 30, .end = 50}.lost_in_cuts()), 0);
}

TEST(CutLosses, OnTheWayBackAreNoMoreThanTheLegIsAhead) {
  EXPECT_EQ((Outcome{.first = 300, .end = 400}.lost_in_cuts()), 100);
  EXPECT_EQ((Outcome{.first = 280, .end = 400}.lost_in_cuts()), 0);
}

}  // namespace
}  // namespace lockstep::lab
