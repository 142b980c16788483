#include "core/feed/signed_epoch.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

SignedEpoch signed_epoch(Epoch epoch, std::uint64_t timeline, Duration time,
                         FrameNumber next_frame) {
  return {{{.epoch = epoch, .timeline = TimelineId{timeline}}},
          {{.epoch = epoch,
            .time = FeedTime{time},
            .next_frame = next_frame,
            .frames_per_second = 60}}};
}

TEST(SignedEpoch, AHigherEpochOfTheSameTimelineSupersedes) {
  EXPECT_TRUE(signed_epoch(2, 1, 9s, 500).supersedes(signed_epoch(1, 1, 10s, 600)));
  EXPECT_FALSE(signed_epoch(1, 1, 10s, 600).supersedes(signed_epoch(2, 1, 9s, 500)));
}

TEST(SignedEpoch, AnotherTimelineMustBeAboveInEpochTimeAndNumber) {
  const SignedEpoch running = signed_epoch(5, 1, 100s, 6000);
  EXPECT_FALSE(signed_epoch(6, 2, 99s, 7000).supersedes(running));
  EXPECT_FALSE(signed_epoch(6, 2, 101s, 5000).supersedes(running));
  EXPECT_FALSE(signed_epoch(4, 2, 101s, 7000).supersedes(running));
  EXPECT_TRUE(signed_epoch(6, 2, 101s, 7000).supersedes(running));
}

TEST(SignedEpoch, NumbersInStepAreNotAhead) {
  EXPECT_FALSE(signed_epoch(1, 1, 11s, 660).numbers_ahead_of(signed_epoch(2, 1, 10s, 600)));
  EXPECT_TRUE(signed_epoch(1, 1, 11s, 760).numbers_ahead_of(signed_epoch(2, 1, 10s, 600)));
}

TEST(Epochs, RiseAndDifferBetweenSources) {
  Random one(1);
  Random other(2);
  const Epoch first = epoch_after(0, one);
  EXPECT_GT(epoch_after(first, one), first);
  EXPECT_NE(epoch_after(first, one), epoch_after(first, other));
}

}  // namespace
}  // namespace lockstep
