#include "lab/real/demo.h"

#include <gtest/gtest.h>

namespace lockstep::lab {
namespace {

TEST(Demo, CallsAnEdgePlayingOnlyWhileFramesComeOutOfIt) {
  EXPECT_EQ(edge_state({}, 5s), "starting");
  EXPECT_EQ(edge_state({.output = 600}, 50ms), "playing");
  EXPECT_EQ(edge_state({.output = 600}, 1s), "dark");
  EXPECT_EQ(edge_state({.output = 600, .stalled = true}, 1s), "stalled");
}

}  // namespace
}  // namespace lockstep::lab
