#include "os/io/direct_allowance.h"

#include <gtest/gtest.h>

namespace lockstep::io {
namespace {

/// The messages that are sent directly, of twenty frames of 100 that are due `apart`.
size_t sent_directly(Duration apart) {
  DirectAllowance allowance;
  size_t sent = 0;
  for (int frame = 0; frame < 20; ++frame) {
    size_t& left = allowance.left_at(LocalTime{1h + (frame * apart)});
    if (left < 100) continue;
    left -= 100;
    sent += 100;
  }
  return sent;
}

TEST(DirectAllowance, ALumpOfFramesHasNoMoreThanOneFrame) {
  EXPECT_EQ(sent_directly(0us), DirectAllowance::kMessages);
  EXPECT_EQ(sent_directly(200us), DirectAllowance::kMessages);
}

TEST(DirectAllowance, FramesThatComeEvenlyAllLeaveDirectly) {
  for (const Duration apart : {4'166us, 8'333us, 16'667us}) EXPECT_EQ(sent_directly(apart), 2000);
}

}  // namespace
}  // namespace lockstep::io
