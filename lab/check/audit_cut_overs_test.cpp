#include <gtest/gtest.h>

#include <algorithm>

#include "lab/check/record.h"

namespace lockstep::lab {
namespace {

/// The second encoder has a keyframe in every tenth slot, and one edge plays it throughout.
class CutOvers : public testing::Test {
 protected:
  CutOvers() {
    for (size_t slot = 0; slot < kSlots; ++slot) {
      const TrueTime time = kMeasuredStart + (20ms * slot);
      record.slots.push_back({{{{time, {}, 1, false}, {time, {}, 1, slot % 10 == 0}}}});
    }
    other.outputs.assign(kSlots, {0, 1, 1});
  }

  /// The edge plays the first encoder before `leaves`, and the second from `joins` on.
  void change(size_t leaves, size_t joins) {
    edge.first_slot = 0;
    edge.outputs.assign(leaves, {0, 0, 1});
    edge.outputs.resize(joins);
    edge.outputs.resize(kSlots, {0, 1, 1});
  }
  [[nodiscard]] size_t excused() const {
    size_t count = 0;
    for (size_t slot = 0; slot < kSlots; ++slot)
      count += awaited_keyframe(record, edge, slot) ? 1 : 0;
    return count;
  }
  [[nodiscard]] size_t breaches() const {
    Breaches found;
    audit_cut_overs(record, found);
    return found.list.size();
  }

  static constexpr size_t kSlots = 40;
  World world{load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/two-encoders.toml", {})};
  Record record{.world = &world, .nodes = std::vector<NodeRecord>(world.size())};
  NodeRecord& edge = record.nodes[world.first_edge()];
  NodeRecord& other = record.nodes.back();
};

TEST_F(CutOvers, AChangeBetweenKeyframesIsABreachAndExcusesNothing) {
  change(13, 16);
  EXPECT_EQ(breaches(), 1);
  EXPECT_EQ(excused(), 0);
}

TEST_F(CutOvers, OnlyTheWaitForOneKeyframeIsExcused) {
  change(13, 20);
  EXPECT_EQ(breaches(), 0);
  EXPECT_EQ(excused(), 7);
  change(13, 30);
  EXPECT_EQ(excused(), 9);
}

TEST_F(CutOvers, NothingIsExcusedWhileTheEncoderIsNotOnAir) {
  change(13, 20);
  other.outputs.clear();
  EXPECT_EQ(excused(), 0);
}

TEST_F(CutOvers, AGapLineIsOwedByTheTimeBetweenTwoEncodersFramesAndNotByTheirSlots) {
  const Duration frame_time = from_seconds(1 / world.scenario().feed.fps);
  const auto unlogged_with = [&](double second_is_later_by, size_t joins) {
    for (size_t slot = 0; slot < kSlots; ++slot) {
      auto& [first, second] = record.slots[slot].by_encoder;
      first.time = kMeasuredStart + (frame_time * slot);
      second.time = first.time + from_seconds(second_is_later_by * to_seconds(frame_time));
    }
    change(13, joins);
    other.playings = {{record.output_time(other, 0), 8, 100}};
    edge.playings = {{record.output_time(edge, 0), 7, 0}, {record.output_time(edge, joins), 8, 13}};
    Breaches found;
    audit_gaps(record, found);
    return std::ranges::count(found.list, "unlogged", &Breach::kind);
  };
  EXPECT_EQ(unlogged_with(0.1, 13), 0);
  EXPECT_EQ(unlogged_with(0.1, 14), 1);
  EXPECT_EQ(unlogged_with(-0.9, 14), 0);
  EXPECT_EQ(unlogged_with(0.9, 13), 1);
  edge.doubled_slots = {13};
  EXPECT_EQ(unlogged_with(0.9, 13), 0);
}

}  // namespace
}  // namespace lockstep::lab
