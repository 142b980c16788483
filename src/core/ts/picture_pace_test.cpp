#include "core/ts/picture_pace.h"

#include <gtest/gtest.h>

namespace lockstep::ts {
namespace {

TEST(PicturePace, CountsALossByTimeAcrossAChangeOfBuffer) {
  // Scrambled, and with no PCR.
  const std::array<std::uint8_t, kPacketBytes> start{kSyncByte, 0x41, 0x00, 0x90};
  for (const Duration sooner : {1700ms, -1700ms}) {
    PicturePace pace;
    for (int place = 0; place < 100; ++place)
      pace.add(Packet(start), LocalTime{1h + (place * 40ms)}, place, false);
    pace.retime(sooner);
    EXPECT_EQ(pace.add(Packet(start), LocalTime{1h + (160 * 40ms) - sooner}, 100, true), 60);
  }
}

}  // namespace
}  // namespace lockstep::ts
