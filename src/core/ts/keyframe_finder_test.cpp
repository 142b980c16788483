#include "core/ts/keyframe_finder.h"

#include <gtest/gtest.h>

#include "core/ts/test_stream.h"

namespace lockstep::ts {
namespace {

/// An SEI unit with messages of those types. Their payloads are full of what looks like a recovery
/// point, or must be escaped.
Bytes sei_unit(VideoCodec codec, const std::vector<size_t>& types, Random& random) {
  Bytes messages;
  for (const size_t type : types) {
    const size_t size =
        type == 6 ? 1 + random.below(3) : random.below(random.chance(0.3) ? 700 : 8);
    for (const size_t number : {type, size}) {
      messages.insert(messages.end(), number / 255, 255);
      messages.push_back(number % 255);
    }
    for (size_t left = size; left > 0; --left) {
      messages.push_back(std::array<std::uint8_t, 6>{0, 0, 1, 3, 6, 255}.at(random.below(6)));
    }
  }
  messages.push_back(0x80);
  Bytes unit = codec == VideoCodec::kH264 ? Bytes{0, 0, 1, 6} : Bytes{0, 0, 1, 39 << 1, 1};
  for (const std::uint8_t byte : messages) {
    if (byte <= 3 && unit.back() == 0 && unit.end()[-2] == 0) unit.push_back(3);
    unit.push_back(byte);
  }
  return unit;
}

TEST(KeyframeFinder, FindsARecoveryPointInAnyMessageOfAnyUnitAndNowhereElse) {
  Random random(1);
  TestStream stream;
  for (int round = 0; round < 4000; ++round) {
    const bool is_h264 = random.chance(0.5);
    const VideoCodec codec = is_h264 ? VideoCodec::kH264 : VideoCodec::kHevc;
    const bool has_headers = random.chance(0.7);
    std::vector<Bytes> units;
    if (has_headers)
      units.push_back(is_h264 ? Bytes{0, 0, 1, 0x67, 0x64, 9} : Bytes{0, 0, 1, 0x42, 1, 1});
    bool has_recovery_point = false;
    for (size_t count = 1 + random.below(3); count > 0; --count) {
      std::vector<size_t> types(1 + random.below(4));
      for (size_t& type : types) {
        type = std::array<size_t, 8>{0, 1, 4, 5, 6, 137, 255, 261}.at(random.below(8));
        has_recovery_point |= type == 6;
      }
      units.push_back(sei_unit(codec, types, random));
    }
    units.push_back(is_h264 ? Bytes{0, 0, 0, 1, 0x41, 0x9a, 6} : Bytes{0, 0, 0, 1, 2, 1, 0x80, 6});

    KeyframeFinder finder(codec, random.chance(0.5));
    for_each_packet(stream.next_video_pes(joined(units)),
                    [&](const Packet& packet) { finder.add(packet); });
    ASSERT_EQ(finder.keyframe(), has_recovery_point) << round;
    ASSERT_EQ(finder.is_intra_refresh(), has_recovery_point) << round;
    ASSERT_EQ(finder.lacks_headers(), has_recovery_point && !has_headers) << round;
  }
}

}  // namespace
}  // namespace lockstep::ts
