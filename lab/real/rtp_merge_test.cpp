#include "lab/real/rtp_merge.h"

#include <gmock/gmock.h>

namespace lockstep::lab {
namespace {

using testing::ElementsAre;

class RtpMergeTest : public testing::Test {
 protected:
  void add(std::uint16_t number, std::uint8_t payload, std::uint8_t stamp = 0) {
    const auto high = static_cast<std::uint8_t>(number >> 8U);
    const auto low = static_cast<std::uint8_t>(number);
    merge.add(TrueTime{}, Bytes{0x80, 33, high, low, 0, 0, 0, stamp, 0, 0, 0, 0, payload});
  }

  std::vector<int> payloads;
  std::vector<int> differences;
  RtpMerge merge{[this](TrueTime, ByteView payload) { payloads.push_back(payload[0]); },
                 [this](TrueTime, std::uint16_t number) { differences.push_back(number); }};
};

TEST_F(RtpMergeTest, FillsOneLegsHolesFromTheOtherAcrossTheWrap) {
  add(65535, 1);
  add(1, 3);
  add(65535, 1);
  add(0, 2);
  merge.advance(TrueTime{RtpMerge::kHold});
  EXPECT_THAT(payloads, ElementsAre(1, 2, 3));
  EXPECT_THAT(differences, ElementsAre());
}

TEST_F(RtpMergeTest, NoticesLegsThatDifferInAHeader) {
  add(7, 1);
  add(7, 1, 9);
  EXPECT_THAT(differences, ElementsAre(7));
}

}  // namespace
}  // namespace lockstep::lab
