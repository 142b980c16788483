#include "core/base/frame.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(FrameTraits, ALossReachesBackNoFurtherThanTheFirstNumber) {
  const FrameTraits traits{.lost_before = 5};
  EXPECT_EQ(traits.first_lost(12), 7);
  EXPECT_EQ(traits.first_lost(3), 0);
}

}  // namespace
}  // namespace lockstep
