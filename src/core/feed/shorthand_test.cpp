#include "core/feed/shorthand.h"

#include <gtest/gtest.h>

#include "core/feed/test_feed.h"

namespace lockstep {
namespace {

Bytes packet_of(ts::Pid pid, unsigned counter, const Bytes& payload) {
  Bytes packet(ts::kPacketBytes);
  packet[0] = ts::kSyncByte;
  packet[1] = static_cast<std::uint8_t>(pid >> 8U);
  packet[2] = static_cast<std::uint8_t>(pid);
  packet[3] = static_cast<std::uint8_t>(0x10U | (counter & 0x0fU));
  std::ranges::copy(payload, packet.begin() + 4);
  return packet;
}

/// The packed size of 85 packets of two PIDs in turn and 15 null packets, checked to come back
/// unchanged.
size_t packed_size(const std::function<Bytes(unsigned)>& null_packet) {
  Random random(1);
  Bytes frame;
  Shorthand packer;
  for (unsigned place = 0; place < 100; ++place) {
    const Bytes packet =
        place % 20 < 3 ? null_packet(place)
                       : packet_of(0x100 + (place % 2), place, test::random_bytes(random, 184));
    Writer(frame).raw(packet);
    packer.add(packet);
  }
  EXPECT_EQ(Shorthand::restore(packer.packed()), frame);
  return packer.packed().size();
}

TEST(Shorthand, AUsualNullPacketCostsOneByte) {
  for (const std::uint8_t fill : {0x00, 0xff}) {
    for (const unsigned step : {0, 1}) {
      EXPECT_EQ(packed_size([=](unsigned place) {
                  return packet_of(ts::kNullPid, step * place, Bytes(184, fill));
                }),
                (85 * 188) + 15);
    }
  }
}

TEST(Shorthand, APatternTravelsOnceInAFrame) {
  EXPECT_EQ(
      packed_size([](unsigned place) { return packet_of(ts::kNullPid, place, Bytes(184, 0x47)); }),
      (86 * 188) + 14);
}

TEST(Shorthand, NullPacketsThatHoldDataCostNoMoreThanOthers) {
  Random random(2);
  EXPECT_EQ(packed_size([&](unsigned /*place*/) {
              Bytes packet = packet_of(ts::kNullPid, 0, test::random_bytes(random, 184));
              packet[3] = static_cast<std::uint8_t>(random.next());
              return packet;
            }),
            100 * 188);
}

TEST(Shorthand, APacketThatGoesOnFromTheLastTravelsWithoutItsHeader) {
  Bytes frame;
  for (unsigned first = 0; first < 256; ++first) {
    Writer(frame).raw(packet_of(0x100, first, Bytes(184, first)));
  }
  Shorthand packer;
  packer.add(frame);
  EXPECT_EQ(Shorthand::restore(packer.packed()), frame);
  // The first has its header, and 33 others begin with a byte that means something else.
  EXPECT_EQ(packer.packed().size(), (256 * 184) + 4 + 33);
}

TEST(Shorthand, AFrameHasOnlyOneForm) {
  Random random(3);
  for (int trial = 0; trial < 20'000; ++trial) {
    Bytes frame;
    for (unsigned place = 0; place < 5; ++place) {
      const Bytes payload(184, std::array{0x00, 0xff, 0x20, 0x47}[random.below(4)]);
      Writer(frame).raw(packet_of(random.chance(0.3) ? ts::kNullPid : 0x100, place, payload));
    }
    frame[(188 * random.below(5)) + 1 + random.below(4)] ^= 1U << random.below(8);
    Shorthand packer;
    packer.add(frame);
    ASSERT_EQ(Shorthand::restore(packer.packed()), frame);
    // Written out in full, it is refused if any packet had a shorter form.
    ASSERT_EQ(Shorthand::restore(frame).has_value(), packer.packed().size() == frame.size());
  }
}

TEST(Shorthand, WhatNoFramePacksToIsRefused) {
  EXPECT_FALSE(Shorthand::restore(Bytes(187, ts::kSyncByte)));
  EXPECT_FALSE(Shorthand::restore(Bytes(1, 0x20)));
  EXPECT_FALSE(Shorthand::restore(Bytes(184, 0x99)));
  EXPECT_FALSE(Shorthand::restore(Bytes((kMaxFrameBytes / ts::kPacketBytes) + 1, 0x10)));
}

}  // namespace
}  // namespace lockstep
