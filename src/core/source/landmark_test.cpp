#include "core/source/landmark.h"

#include <gtest/gtest.h>

#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

TEST(Landmarks, TheTablesThatOpenAStreamAreNone) {
  const std::vector<Bytes> frames = ts::TestStream().frames(3);
  Bytes tables;
  ts::for_each_packet(frames[0], [&](const ts::Packet& packet) {
    if (packet.pid() == 0) std::ranges::copy(packet.bytes(), std::back_inserter(tables));
  });
  ASSERT_FALSE(tables.empty());
  EXPECT_FALSE(can_be_landmark({.bytes = tables}));
  EXPECT_TRUE(can_be_landmark({.bytes = frames[1]}));
  EXPECT_TRUE(can_be_landmark({.bytes = frames[2]}));
}

}  // namespace
}  // namespace lockstep
