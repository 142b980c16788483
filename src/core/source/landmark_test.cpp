#include "core/source/landmark.h"

#include <gtest/gtest.h>

#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

TEST(Landmarks, TheTablesThatOpenAStreamAreNone) {
  const std::vector<Bytes> frames = ts::TestStream().frames(3);
  const Bytes tables(frames[0].begin(), frames[0].begin() + (2 * ts::kPacketBytes));
  EXPECT_FALSE(can_be_landmark({.bytes = tables}));
  EXPECT_TRUE(can_be_landmark({.bytes = frames[1]}));
  EXPECT_TRUE(can_be_landmark({.bytes = frames[2]}));
}

}  // namespace
}  // namespace lockstep
