#include "core/ts/picture_pace.h"

#include <gtest/gtest.h>

namespace lockstep::ts {
namespace {

TEST(PicturePace, TimeAloneShowsAHoleAndCountsNothing) {
  // Scrambled, and with no PCR.
  const std::array<std::uint8_t, kPacketBytes> start{kSyncByte, 0x41, 0x00, 0x90};
  for (const int lost : {0, 1, 60}) {
    PicturePace pace;
    for (int place = 0; place < 100; ++place)
      pace.add(Packet(start), LocalTime{1h + (place * 40ms)}, place, false);
    const auto room = pace.add(Packet(start), LocalTime{1h + ((100 + lost) * 40ms)}, 100, true);
    EXPECT_EQ(room.pictures, 0);
    EXPECT_EQ(room.is_hole, lost > 0);
  }
}

}  // namespace
}  // namespace lockstep::ts
