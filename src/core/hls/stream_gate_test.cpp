#include "core/hls/stream_gate.h"

#include <gtest/gtest.h>

#include "core/hls/test_source.h"

namespace lockstep {
namespace {

class StreamGateTest : public testing::Test {
 protected:
  StreamGateTest() {
    source.keyframe_every = 240;
    pass(1 + 30);
  }

  /// How many of the next frames are streamed.
  int pass(int frames) {
    int streamed = 0;
    for (; frames > 0; --frames) streamed += is_streamed(source.next()) ? 1 : 0;
    return streamed;
  }
  bool is_streamed(const Frame& frame) {
    return gate.admit(frame) != StreamGate::Verdict::kLeaveOut;
  }

  TestSource source;
  StreamGate gate;
};

TEST_F(StreamGateTest, WaitsForAKeyframeHoweverLongTheOutageWas) {
  for (int missed = 0; missed < 4 * 240; ++missed) source.next();
  EXPECT_EQ(pass(210), 0);
  EXPECT_EQ(pass(10), 10);
}

TEST_F(StreamGateTest, WaitsForAKeyframeWhereTheInputStartsAfreshInOneEpoch) {
  Frame seam = source.next();
  seam.traits.discontinuity = true;
  EXPECT_FALSE(is_streamed(seam));
  EXPECT_EQ(pass(209), 0);
  EXPECT_EQ(pass(10), 10);
}

TEST_F(StreamGateTest, WaitsForAKeyframeWhereANewLeadersNumbersHideAPicture) {
  source.hold_still(1);
  source.hand_over();
  EXPECT_EQ(pass(209), 0);
  EXPECT_EQ(pass(10), 10);
}

TEST_F(StreamGateTest, GoesOnThroughAStillPictureAndATakeover) {
  source.hold_still(30);
  EXPECT_EQ(pass(10), 10);
  source.hand_over();
  EXPECT_EQ(pass(10), 10);
}

}  // namespace
}  // namespace lockstep
