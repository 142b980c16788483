#include "core/source/handover.h"

#include <gtest/gtest.h>

#include "core/source/capture_offset.h"
#include "core/source/recent_frames.h"
#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

constexpr Duration kFrameTime = 20ms;
constexpr FeedTime kZero{1h};
constexpr FrameNumber kFirstNumber = 1000;

/// A packet from the middle of a picture, which has no time stamp.
Bytes media(int content) {
  Bytes packet{ts::kSyncByte, 0x01, 0x00, 0x10};
  Writer(packet).raw(encode(content));
  packet.resize(ts::kPacketBytes);
  return packet;
}

class HandoverTest : public testing::Test {
 protected:
  /// Our input has frames 0 to 49, and the leader's last beacon was at frame 30.
  HandoverTest() {
    for (int at = 0; at < 50; ++at) {
      const LocalTime now{at * kFrameTime};
      intake.begin_frame(now, now, false);
      intake.add_bytes(now, media(at), false);
      intake.end_frame(now, {});
    }
  }

  void leader_sent(int at, int content) {
    shadow.add(std::make_shared<Frame>(Frame{.number = kFirstNumber + at,
                                             .capture = kZero + at * kFrameTime + 3ms,
                                             .latency = 1200ms,
                                             .bytes = media(content)}));
  }
  [[nodiscard]] Handover plan() const {
    return plan_handover(intake, shadow, last, kZero + 1s, kZero);
  }

  Intake intake;
  Shadow shadow{intake};
  Beacon last{.time = kZero + 30 * kFrameTime,
              .next_frame = kFirstNumber + 30,
              .latency = Millis16{1200},
              .input = InputState::kReceiving,
              .frames_per_second = 50};
};

TEST_F(HandoverTest, TheSameEncoderContinuesFromTheFirstHoleWithTheSameNumbers) {
  for (const int at : {28, 29, 30, 32}) leader_sent(at, at);
  const Handover handover = plan();
  EXPECT_EQ(handover.first_serial, 31);
  EXPECT_EQ(handover.first_number, kFirstNumber + 31);
  EXPECT_FALSE(handover.needs_keyframe);
  EXPECT_FALSE(handover.discontinuity);
}

TEST(Handover, OnlyAWholeFrameShowsThatALateInputHasTheLeadersEncoder) {
  const Bytes leaders = ts::TestStream().next_frame();
  const auto is_taken_for_the_same = [&](const Bytes& ours) {
    Intake intake;
    Shadow shadow{intake};
    shadow.add(std::make_shared<Frame>(Frame{.capture = kZero, .bytes = leaders}));
    shadow.add(std::make_shared<Frame>(Frame{.number = 1, .capture = kZero + 3s}));
    const LocalTime now{3s};
    intake.begin_frame(now, now, false);
    intake.add_bytes(now, ours, false);
    intake.end_frame(now, {});
    shadow.catch_up();
    EXPECT_EQ(shadow.lag(kZero).has_value(), shadow.has_shared_encoder());
    return shadow.has_shared_encoder();
  };
  Bytes with_the_same_headers = leaders;
  with_the_same_headers.back() ^= 1U;
  EXPECT_TRUE(is_taken_for_the_same(leaders));
  EXPECT_FALSE(is_taken_for_the_same(with_the_same_headers));
}

TEST(Handover, StampsTellTwoEncodersApartWithoutFramesOfTheSameMoments) {
  const auto differs_if_ours_begins_at = [](ts::Ticks first_dts) {
    Intake intake;
    const LocalTime now{2s};
    intake.begin_frame(now, now, false);
    intake.add_bytes(now, ts::TestStream({.first_dts = first_dts}).next_frame(), false);
    intake.end_frame(now, {});
    ts::TestStream leader({.first_dts = ts::kTickWrap - ts::kTicksPerSecond});
    return has_other_stamps(
        intake, {.stamp_at_zero = stamp_at_zero(ts::stamped(leader.next_frame(), true), kZero)},
        kZero);
  };
  EXPECT_FALSE(differs_if_ours_begins_at(ts::kTicksPerSecond));
  EXPECT_FALSE(differs_if_ours_begins_at(ts::kTicksPerSecond * 13 / 10));
  EXPECT_TRUE(differs_if_ours_begins_at(ts::kTicksPerSecond * 3));
  EXPECT_TRUE(differs_if_ours_begins_at(ts::kTicksPerSecond * 40'000));
}

TEST(Handover, ASourceWithNoFrameInCommonCountsTheGapByStampsThoughTheEncoderIsLate) {
  const std::vector<Bytes> frames =
      ts::TestStream({.frame_ticks = ts::kTicksPerSecond / 50}).frames(30);
  const Beacon last{.time = kZero,
                    .next_frame = kFirstNumber + 1,
                    .latency = Millis16{1200},
                    .input = InputState::kReceiving,
                    .frames_per_second = 50};
  const auto first_number = [&](std::optional<ts::Ticks> stamp) {
    Intake intake;
    for (int at = 18; at < 30; ++at) {
      const LocalTime now{1200ms + (at * 1ms)};
      intake.begin_frame(now, now, false);
      intake.add_bytes(now, frames[at], false);
      intake.end_frame(now, {});
    }
    Beacon beacon = last;
    beacon.newest_capture = kZero;
    beacon.stamp_at_zero = stamp;
    return plan_handover(intake, Shadow(intake), beacon, kZero + 1300ms, kZero).first_number;
  };
  EXPECT_EQ(first_number(stamp_at_zero(ts::stamped(frames[0], true), kZero)), kFirstNumber + 18);
  EXPECT_EQ(first_number(stamp_at_zero(ts::stamped(frames[0], true), kZero + 1min)),
            kFirstNumber + 61)
      << "another encoder's stamps count nothing";
}

TEST(Handover, ASourceWithLittleTimeToSendLeavesNumbersOnlyUpToItsNextFrame) {
  const Intake intake;
  for (const auto& [latency, delay] : {std::pair{1200, 1000ms}, {200, 0ms}}) {
    const Beacon last{.time = kZero + delay,
                      .next_frame = kFirstNumber + 1,
                      .latency = Millis16(latency),
                      .input = InputState::kReceiving,
                      .frames_per_second = 50};
    Beacon beacon = last;
    beacon.newest_capture = kZero;
    const FeedTime now = kZero + delay + (20 * kFrameTime);
    EXPECT_EQ(plan_handover(intake, Shadow(intake), beacon, now, kZero, delay).first_number,
              kFirstNumber + 20);
  }
}

TEST(Handover, TheRateThatCountsAGapIsNotTakenFromWithinOneBurst) {
  RecentFrames recent;
  Beacon beacon{.input = InputState::kReceiving};
  for (int frame = 0; frame < 900; ++frame) {
    beacon.time = kZero + (frame / 90 * 1800ms) + (frame % 90 * 100us);
    recent.add({.capture = beacon.time, .deadline = beacon.time + 3s});
    if (frame % 90 == 89) recent.describe(beacon);
  }
  EXPECT_LE(beacon.frames_per_second, 101);
  EXPECT_GE(beacon.frames_per_second, 50);
}

TEST(Handover, NumbersAreLeftForThePicturesSeenWhileTheLastSourceHadNoInput) {
  const std::vector<Bytes> frames =
      ts::TestStream({.frame_ticks = ts::kTicksPerSecond / 50}).frames(80);
  Intake intake;
  for (int at = 50; at < 80; ++at) {
    const LocalTime now{at * kFrameTime};
    intake.begin_frame(now, now, false);
    intake.add_bytes(now, frames[at], false);
    intake.end_frame(now, {});
  }
  Beacon last{.time = kZero + (74 * kFrameTime),
              .next_frame = kFirstNumber + 1,
              .latency = Millis16{1200},
              .input = InputState::kNoInput,
              .frames_per_second = 50};
  last.newest_capture = kZero;
  last.stamp_at_zero = stamp_at_zero(ts::stamped(frames[0], true), kZero);
  const Handover handover = plan_handover(intake, Shadow(intake), last, kZero + 1600ms, kZero);
  EXPECT_EQ(handover.first_serial, 25);
  EXPECT_EQ(handover.first_number, last.next_frame + 25);
}

TEST(CaptureOffset, ABacklogThatCameLateDoesNotShiftAllLaterTimes) {
  CaptureOffset offset;
  for (int at = 0; at < 50; ++at) {
    const Duration sent = at * 100ms;
    offset.note(LocalTime{sent + (at >= 40 ? 170ms : 0ms)}, {.capture = kZero + sent + 3ms});
  }
  EXPECT_EQ(offset.input_zero(LocalTime{6s}), kZero + 3ms);
  EXPECT_EQ(offset.input_zero(LocalTime{1min}), std::nullopt);
}

TEST(CaptureOffset, WhatALeaderChangesOnPurposeIsFollowedAtOnce) {
  CaptureOffset offset;
  for (int at = 0; at <= 50; ++at) {
    const Duration moved = at * -4ms;
    offset.note(LocalTime{at * 100ms},
                {.capture = kZero + (at * 100ms) + moved, .base = {.moved = moved}});
  }
  EXPECT_EQ(offset.input_zero(LocalTime{5s}), kZero - 200ms);
  offset.note(LocalTime{6s}, {.capture = kZero + 7s, .base = {.set_in = 9}});
  EXPECT_EQ(offset.input_zero(LocalTime{6s}), kZero + 1s);
}

TEST_F(HandoverTest, AnOldHoleIsNotWorthGoingBackFor) {
  for (const int at : {10, 12, 13}) leader_sent(at, at);
  EXPECT_EQ(plan().first_number, kFirstNumber + 14);
}

TEST_F(HandoverTest, PicturesThatTheLeaderSkippedUnawaresAreGoneBackFor) {
  for (const int at : {28, 29}) leader_sent(at, at);
  for (const int at : {30, 31}) leader_sent(at, at + 5);
  const Handover handover = plan();
  EXPECT_EQ(handover.first_serial, 30);
  EXPECT_EQ(handover.first_number, kFirstNumber + 30);
}

TEST_F(HandoverTest, ALossOfTheLeadersIsGoneBackForThoughOurInputIsBehind) {
  leader_sent(44, 44);
  leader_sent(45, 48);
  for (const int at : {46, 47, 48, 49, 50}) leader_sent(at, at + 3);
  const Handover handover = plan();
  EXPECT_EQ(handover.first_number, kFirstNumber + 45);
}

TEST_F(HandoverTest, NumbersAreLeftForAHoleInOurOwnInput) {
  for (const int at : {48, 49}) leader_sent(at, at);
  const LocalTime after_hole{90 * kFrameTime};
  intake.begin_frame(after_hole, after_hole, true);
  intake.add_bytes(after_hole, media(-1), false);

  const Handover handover = plan_handover(intake, shadow, last, kZero + 2s, kZero);
  EXPECT_EQ(handover.first_serial, 50);
  EXPECT_GE(handover.first_number, kFirstNumber + 90);
  EXPECT_FALSE(handover.needs_keyframe);
}

TEST_F(HandoverTest, AnotherEncoderWaitsForAKeyframeAndLeavesAGap) {
  for (const int at : {28, 29, 30, 31}) leader_sent(at, -at);
  const Handover handover = plan();
  EXPECT_TRUE(handover.needs_keyframe);
  EXPECT_TRUE(handover.discontinuity);
  EXPECT_GT(handover.first_serial, 31);
  EXPECT_GT(handover.first_number, kFirstNumber + handover.first_serial);
}

TEST_F(HandoverTest, FramesFromWhileOurInputWasOutSayNothingOfTheirEncoder) {
  for (int at = 50; at < 70; ++at) leader_sent(at, at);
  const LocalTime after_hole{70 * kFrameTime};
  intake.begin_frame(after_hole, after_hole, true);
  intake.add_bytes(after_hole, media(-1), false);
  EXPECT_FALSE(plan_handover(intake, shadow, last, kZero + 1700ms, kZero).needs_keyframe);
}

TEST_F(HandoverTest, ARestartLeavesNumbersForTheFramesThatNobodyCarried) {
  last.time = kZero - 10s;
  const Handover handover = plan();
  EXPECT_FALSE(handover.needs_keyframe);
  EXPECT_EQ(handover.first_serial, 8) << "the oldest frame with 350 ms left";
  EXPECT_NEAR(handover.first_number - last.next_frame, 500 + handover.first_serial, 1);
}

}  // namespace
}  // namespace lockstep
