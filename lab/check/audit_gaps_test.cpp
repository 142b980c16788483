// Sources that count differently. An edge may blame a hole on numbers that another epoch has spent,
// and the audit must believe that only where it is true.

#include <gmock/gmock.h>

#include <algorithm>

#include "lab/check/input_lag.h"

namespace lockstep::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Epochs 7 and 9 number each frame by its slot. Between them the edge plays one frame of epoch 8,
/// which calls it 15. Epoch 7 ends at slot 9, and epoch 9 begins at slot 16.
class UsedNumbers : public testing::Test {
 protected:
  UsedNumbers() {
    for (size_t slot = 0; slot < kSlots; ++slot) {
      record.slots.push_back({{{{kMeasuredStart + (20ms * slot), {}, 1, false}}}});
    }
  }

  void play_epoch_8_at(size_t slot) {
    edge.outputs.assign(kSlots, {0, 0, 1});
    for (size_t hole = 10; hole < 16; ++hole) edge.outputs[hole].present = hole == slot ? 1 : 0;
    edge.playings = {{time_of(0), 7, 0}, {time_of(slot), 8, 15}, {time_of(16), 9, 16}};
  }
  [[nodiscard]] TrueTime time_of(size_t slot) const { return record.output_time(edge, slot); }
  [[nodiscard]] std::vector<std::string> breaches() const {
    Breaches found;
    audit_gaps(record, found);
    std::vector<std::string> kinds(found.list.size());
    std::ranges::transform(found.list, kinds.begin(), &Breach::kind);
    return kinds;
  }

  static constexpr size_t kSlots = 40;
  World world{load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/takeover.toml", {})};
  Record record{.world = &world, .nodes = std::vector<NodeRecord>(world.size())};
  NodeRecord& edge = record.nodes[world.first_edge()];
};

TEST_F(UsedNumbers, AnEpochThatGoesOnWithTheNextPictureSpendsThoseThatItJumpsOver) {
  play_epoch_8_at(10);
  edge.used_numbers = {{time_of(16), 9, 11, 15}};
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(UsedNumbers, OneThatBeginsAfterAHoleDoesNot) {
  play_epoch_8_at(11);
  edge.gaps = {{time_of(11), 7, 10, 10}};
  edge.used_numbers = {{time_of(16), 9, 15, 15}};
  EXPECT_THAT(breaches(), IsEmpty());
  edge.used_numbers = {{time_of(16), 9, 12, 15}};
  EXPECT_THAT(breaches(), ElementsAre("false_gap"));
}

TEST_F(UsedNumbers, TheEpochThatJumpedCannotCallThemUsed) {
  play_epoch_8_at(10);
  edge.used_numbers = {{time_of(16), 8, 11, 14}};
  EXPECT_THAT(breaches(), ElementsAre("false_gap"));
}

TEST_F(UsedNumbers, EachMustStillStandForOneSkippedPicture) {
  play_epoch_8_at(10);
  edge.used_numbers = {{time_of(16), 9, 10, 15}};
  EXPECT_THAT(breaches(), ElementsAre("false_gap"));
  edge.used_numbers = {{time_of(16), 9, 11, 12}, {time_of(16), 9, 12, 13}};
  EXPECT_THAT(breaches(), ElementsAre("false_gap"));
}

using SlateNumbers = UsedNumbers;

TEST_F(SlateNumbers, MayLieInAnEdgesGapAsFarAsAnotherPlayedThem) {
  edge.outputs.assign(kSlots, {0, 0, 1});
  for (size_t hole = 10; hole < 16; ++hole) edge.outputs[hole].present = 0;
  edge.playings = {{time_of(0), 7, 0}};
  record.nodes[world.first_edge() + 1].slate_outputs = {time_of(9) + 40ms, time_of(9) + 80ms};
  edge.gaps = {{time_of(16), 7, 10, 17}};
  EXPECT_THAT(breaches(), IsEmpty());
  edge.gaps = {{time_of(16), 7, 10, 18}};
  EXPECT_THAT(breaches(), testing::Contains("false_gap"));
}

/// Whether an edge may log a `hole` for half a second of frames that the faults have cost. The
/// first source leads.
bool is_hole_enough(const std::string& legs, const std::string& faults, bool logs_cut = false) {
  const World world(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/takeover.toml",
                                  {"source.leg=[" + legs + "]", "fault=[" + faults + "]"}));
  Record record{.world = &world, .nodes = std::vector<NodeRecord>(world.size())};
  record.faults = world.faults();
  record.nodes[0].epochs = {7};
  if (logs_cut) record.nodes[0].leg_changes = {kMeasuredStart + 1500ms};
  NodeRecord& edge = record.nodes[world.first_edge()];
  for (size_t slot = 0; slot < 100; ++slot) {
    const Duration sent = 10ms + (20ms * slot);
    record.slots.push_back({{{{kMeasuredStart + sent, {}, 1, false}}}});
    edge.outputs.push_back({0, 0, sent < 1s || sent > 1500ms ? 1U : 0U});
  }
  edge.playings = {{record.output_time(edge, 0), 7, 0}};
  edge.holes = {record.output_time(edge, 75)};
  Breaches found;
  audit_gaps(record, found);
  return found.list.empty();
}

const std::string kRtp = "{at='source', rtp=true},";
const std::string kRaw = "{at='source', rtp=false},";
const std::string kInputCut = "{at_s=1, for_s=0.5, do='cut_input', node='source'}";

TEST(Holes, WillNotDoWhereRtpShowsTheLoss) {
  EXPECT_TRUE(is_hole_enough(kRaw, kInputCut));
  EXPECT_FALSE(is_hole_enough(kRtp, kInputCut));
  EXPECT_FALSE(is_hole_enough(kRaw + kRtp, kInputCut));
}

TEST(Holes, WillNotDoWhereNothingWasCut) { EXPECT_FALSE(is_hole_enough(kRaw, "")); }

TEST(Holes, WillDoForWhatIsPassedOverAfterARestartOrACutFromALegThatIsHeldUp) {
  EXPECT_TRUE(is_hole_enough(kRtp, "{at_s=1, for_s=0.1, do='stop_encoder', node='source'}"));
  EXPECT_FALSE(is_hole_enough(kRtp, "{at_s=0.1, for_s=0.1, do='stop_encoder', node='source'}"));
  const std::string hold = "{at_s=1, for_s=0.5, do='hold_leg', node='source', leg=0}";
  EXPECT_TRUE(is_hole_enough(kRaw + kRaw, hold));
  EXPECT_FALSE(is_hole_enough(kRaw, hold));
}

TEST(Holes, WillNotDoForWhatCameWholeBeforeARestart) {
  EXPECT_FALSE(is_hole_enough(kRtp, "{at_s=1.4, for_s=0.05, do='stop_encoder', node='source'}"));
}

TEST(Holes, WillNotDoAtAHeldLegUnlessTheLeaderCanCutFromIt) {
  const std::string standbys = "{at='standby', rtp=false},";
  const std::string hold = "{at_s=1, for_s=0.5, do='hold_leg', node='source', leg=0}";
  EXPECT_FALSE(is_hole_enough(kRaw + standbys, hold));
  EXPECT_FALSE(is_hole_enough(kRaw + "{at='source', slate=true}", hold));
  EXPECT_FALSE(is_hole_enough(kRaw + kRaw + standbys + standbys,
                              "{at_s=1, for_s=0.5, do='hold_leg', node='standby', leg=2}"));
}

TEST(Holes, WillNotDoForAFallbackThatIsOutAllTheWhile) {
  EXPECT_FALSE(
      is_hole_enough(kRtp + "{at='source', rtp=true, lag_ms=300}",
                     kInputCut + ", {at_s=0, for_s=5, do='cut_leg', node='source', leg=1}"));
}

TEST(Holes, WillDoThoughALegThatCannotShowTheLossIsRtp) {
  EXPECT_TRUE(is_hole_enough(kRaw + "{at='standby', rtp=true}", kInputCut));
  EXPECT_TRUE(is_hole_enough(
      kRaw + kRtp, kInputCut + ", {at_s=0, for_s=5, do='cut_leg', node='source', leg=1}"));
}

TEST(Holes, WillDoAtACutBetweenRtpLegsThatAreNotMerged) {
  EXPECT_TRUE(is_hole_enough(kRtp + "{at='source', rtp=true, lag_ms=300}", kInputCut));
  EXPECT_FALSE(is_hole_enough(kRtp + kRtp, kInputCut));
}

TEST(Holes, EarnAStepInTimeOnlyAtACutThatASourceHasLogged) {
  const World world(
      load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/takeover.toml",
                    {"source.leg=[" + kRtp + "{at='source', rtp=true, lag_ms=300}]"}));
  Record record{.world = &world, .nodes = std::vector<NodeRecord>(world.size())};
  NodeRecord& edge = record.nodes[world.first_edge()];
  for (size_t slot = 0; slot < 100; ++slot) {
    record.slots.push_back({{{{kMeasuredStart + (20ms * slot), {}, 1, false}}}});
    const Duration delay = record.latency() + (slot < 50 ? 300ms : 285ms);
    edge.outputs.push_back({static_cast<std::int32_t>(delay / 1us), 0, 1});
  }
  edge.holes = {record.output_time(edge, 50)};
  EXPECT_LT(capture_leads_with_lag(record, edge)[50], -295ms);
  record.nodes[0].leg_changes = {record.slots[50].any().time};
  EXPECT_EQ(capture_leads_with_lag(record, edge)[50], -285ms);
}

TEST(Holes, WillDoAtALoggedCutOnlyBetweenLegsThatAreNotMerged) {
  EXPECT_FALSE(is_hole_enough(kRtp + kRtp, "", /*logs_cut=*/true));
  EXPECT_TRUE(is_hole_enough(kRtp + "{at='source', rtp=true, lag_ms=300}", "", /*logs_cut=*/true));
}

TEST(Holes, WillDoAfterAReconnection) {
  EXPECT_TRUE(
      is_hole_enough(kRtp, "{at_s=1, for_s=0.5, do='reconnect_leg', node='source', leg=0}"));
  EXPECT_FALSE(is_hole_enough(kRtp, "{at_s=1, for_s=0.5, do='cut_leg', node='source', leg=0}"));
}

}  // namespace
}  // namespace lockstep::lab
