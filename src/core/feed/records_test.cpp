#include "core/feed/records.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

FeedRecord record(Epoch epoch, std::uint64_t timeline, Duration time, FrameNumber next_frame) {
  return {{{.epoch = epoch, .timeline = TimelineId{timeline}}},
          {{.epoch = epoch,
            .time = FeedTime{time},
            .next_frame = next_frame,
            .frames_per_second = 60}}};
}

TEST(FeedRecord, AHigherEpochOfTheSameTimelineSupersedes) {
  EXPECT_TRUE(record(2, 1, 9s, 500).supersedes(record(1, 1, 10s, 600)));
  EXPECT_FALSE(record(1, 1, 10s, 600).supersedes(record(2, 1, 9s, 500)));
}

TEST(FeedRecord, AnotherTimelineMustBeAboveInEpochTimeAndNumber) {
  const FeedRecord running = record(5, 1, 100s, 6000);
  EXPECT_FALSE(record(6, 2, 99s, 7000).supersedes(running));
  EXPECT_FALSE(record(6, 2, 101s, 5000).supersedes(running));
  EXPECT_FALSE(record(4, 2, 101s, 7000).supersedes(running));
  EXPECT_TRUE(record(6, 2, 101s, 7000).supersedes(running));
}

TEST(FeedRecord, NumbersInStepAreNotAhead) {
  EXPECT_FALSE(record(1, 1, 11s, 660).numbers_ahead_of(record(2, 1, 10s, 600)));
  EXPECT_TRUE(record(1, 1, 11s, 760).numbers_ahead_of(record(2, 1, 10s, 600)));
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
