#include "core/ts/sound_count.h"

#include <gtest/gtest.h>

namespace lockstep::ts {
namespace {

constexpr Ticks kStep = kTicksPerSecond / 10;
constexpr size_t kFrameBytes = 3000;

/// What is counted for a step of so many usual ones, over a hole of that size.
size_t lost_in(int steps, size_t hole_bytes) {
  SoundCount count;
  for (int cut = 0; cut <= 20; ++cut) {
    count.note_whole_frame(kFrameBytes);
    count.add_cut(LocalTime{cut * 100ms}, cut * kStep, SoundCount::Way::kWhole);
  }
  count.note_hole(hole_bytes);
  return count.add_cut(LocalTime{(20 + steps) * 100ms}, (20 + steps) * kStep,
                       SoundCount::Way::kLoss);
}

TEST(SoundCount, CountsNoMoreFramesThanTheHoleCanHold) {
  EXPECT_EQ(lost_in(4, 564), 0);
  EXPECT_EQ(lost_in(2, 564), 1);
  EXPECT_EQ(lost_in(4, 3 * kFrameBytes), 3);
  EXPECT_EQ(lost_in(9, 3 * kFrameBytes), 3);
  EXPECT_EQ(lost_in(4, 0), 3) << "only the stream's counters showed it";
}

}  // namespace
}  // namespace lockstep::ts
