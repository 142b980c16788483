#include "core/source/start.h"

#include <gtest/gtest.h>

#include "core/source/recent_frames.h"
#include "core/ts/picture_stamp.h"
#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

constexpr Duration kFrameTime = 20ms;
constexpr FeedTime kZero{1h};
constexpr FrameNumber kFirstNumber = 1000;

/// The start of a scrambled picture, which shows no time stamp.
Bytes media(int content) {
  Bytes packet{ts::kSyncByte, 0x41, 0x00, 0x90};
  Writer(packet).raw(encode(content));
  packet.resize(ts::kPacketBytes);
  return packet;
}

void take_in(Intake& intake, LocalTime now, const Bytes& bytes, bool follows_loss = false) {
  intake.begin_frame(now, now, follows_loss);
  intake.add_bytes(now, bytes, false);
  intake.end_frame(now, {});
}

/// For a source that takes over at `now`, and keeps the feed's times.
Start start_at(FeedTime now, const Intake& intake, Placement& placement, PreviousEpoch previous) {
  previous.taken_at = LocalTime{now - kZero};
  placement.take_input();
  placement.compare(previous.taken_at, kZero, /*at_once=*/true);
  const Way way = placement.is_placed() ? Way::kBack : Way::kCold;
  return find_start(intake, placement, previous, now, kZero, way).value();
}

ts::Ticks stamp_at_zero(const Bytes& picture, FeedTime capture) {
  return lockstep::stamp_at_zero(ts::picture_stamp(picture).value(), capture);
}

class StartTest : public testing::Test {
 protected:
  /// Our input has frames 0 to 49, and the leader's last beacon was at frame 30.
  StartTest() {
    for (int at = 0; at < 50; ++at) take_in(intake, LocalTime{at * kFrameTime}, media(at));
  }

  void leader_sent(int at, int content) {
    placement.add(std::make_shared<Frame>(Frame{.number = kFirstNumber + at,
                                                .capture = kZero + at * kFrameTime + 3ms,
                                                .latency = 1200ms,
                                                .bytes = media(content)}));
  }
  Start plan(Duration now = 1s, bool is_own = false) {
    return start_at(kZero + now, intake, placement, {.beacon = last, .is_own = is_own});
  }

  Intake intake;
  Placement placement{intake};
  Beacon last{.time = kZero + 30 * kFrameTime,
              .next_frame = kFirstNumber + 30,
              .latency = Millis16{1200},
              .input = InputState::kReceiving,
              .frames_per_second = 50};
};

TEST_F(StartTest, TheSameEncoderContinuesFromTheFirstHoleWithTheSameNumbers) {
  for (const int at : {28, 29, 30, 32}) leader_sent(at, at);
  const Start start = plan();
  EXPECT_EQ(start.first_serial, 31);
  EXPECT_EQ(start.first_number, kFirstNumber + 31);
  EXPECT_FALSE(start.is_cut);
  EXPECT_FALSE(start.discontinuity);
}

TEST(Takeover, ASourceWithNoFrameInCommonCountsTheGapByStampsThoughTheEncoderIsLate) {
  const std::vector<Bytes> frames =
      ts::TestStream({.frame_ticks = ts::kTicksPerSecond / 50}).frames(30);
  const Beacon last{.time = kZero,
                    .next_frame = kFirstNumber + 1,
                    .latency = Millis16{1200},
                    .input = InputState::kReceiving,
                    .frames_per_second = 50};
  const auto first_number = [&](std::optional<ts::Ticks> stamp) {
    Intake intake;
    for (int at = 18; at < 30; ++at) take_in(intake, LocalTime{1200ms + (at * 1ms)}, frames[at]);
    Placement placement(intake);
    Beacon beacon = last;
    beacon.newest_capture = kZero;
    beacon.stamp_at_zero = stamp;
    return start_at(kZero + 1300ms, intake, placement, {.beacon = beacon, .is_own = true})
        .first_number;
  };
  EXPECT_EQ(first_number(stamp_at_zero(frames[0], kZero)), kFirstNumber + 18);
  EXPECT_EQ(first_number(stamp_at_zero(frames[0], kZero + 1min)), kFirstNumber + 61)
      << "another encoder's stamps count nothing";
}

TEST(Takeover, ASourceWithLittleTimeToSendLeavesNumbersOnlyUpToItsNextFrame) {
  Intake intake;
  take_in(intake, LocalTime{19 * kFrameTime}, media(19));
  take_in(intake, LocalTime{20 * kFrameTime}, media(20));
  Placement placement(intake);
  Beacon last{.time = kZero,
              .next_frame = kFirstNumber + 1,
              .latency = Millis16(200),
              .input = InputState::kReceiving,
              .frames_per_second = 50};
  last.newest_capture = kZero;
  const Start start =
      start_at(kZero + (20 * kFrameTime), intake, placement, {.beacon = last, .is_own = true});
  EXPECT_EQ(start.first_serial, 1);
  EXPECT_EQ(start.first_number, kFirstNumber + 20);
}

TEST(Takeover, TheRateThatCountsAGapIsNotTakenFromWithinOneBurst) {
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

TEST(Takeover, NumbersAreLeftForThePicturesSeenWhileTheLastSourceHadNoInput) {
  const std::vector<Bytes> frames =
      ts::TestStream({.frame_ticks = ts::kTicksPerSecond / 50}).frames(80);
  Intake intake;
  for (int at = 50; at < 80; ++at) take_in(intake, LocalTime{at * kFrameTime}, frames[at]);
  Placement placement(intake);
  Beacon last{.time = kZero + (74 * kFrameTime),
              .next_frame = kFirstNumber + 1,
              .latency = Millis16{1200},
              .input = InputState::kNoInput,
              .frames_per_second = 50};
  last.newest_capture = kZero;
  last.stamp_at_zero = stamp_at_zero(frames[0], kZero);
  // It passes over only those that there is no time to send.
  for (const auto& [now, passed] : {std::pair(1600ms, 0), std::pair(2350ms, 25)}) {
    const Start start = start_at(kZero + now, intake, placement, {.beacon = last, .is_own = true});
    EXPECT_EQ(start.first_serial, passed);
    EXPECT_EQ(start.first_number, last.next_frame + passed);
  }
}

TEST(Start, AnUpgradeInADropoutLeavesNumbersByTheStampsAndARestartDoesNot) {
  const std::vector<Bytes> frames =
      ts::TestStream({.frame_ticks = ts::kTicksPerSecond / 50}).frames(110);
  Intake intake;
  Placement placement{intake};
  for (int at = 100; at < 110; ++at) take_in(intake, LocalTime{at * kFrameTime}, frames[at]);
  Beacon last{.time = kZero + (99 * kFrameTime),
              .next_frame = kFirstNumber + 1,
              .latency = Millis16{1200},
              .input = InputState::kNoInput,
              .frames_per_second = 50};
  last.newest_capture = kZero;
  last.stamp_at_zero = stamp_at_zero(frames[0], kZero);
  for (const bool is_upgrade : {false, true}) {
    const Start start = start_at(kZero + 2200ms, intake, placement,
                                 {.beacon = last, .is_own = true, .is_handed_over = is_upgrade});
    EXPECT_EQ(start.first_number, last.next_frame);
    EXPECT_EQ(start.leap, is_upgrade ? 99 : 0);
  }
}

TEST(Start, CountersTellADropoutFromAPauseWhoseStampsRunOn) {
  constexpr int kStop = 20;
  const ts::TestStreamShape shape{.frame_ticks = ts::kTicksPerSecond / 50};
  for (int silent = 80; silent < 144; ++silent) {
    for (const bool is_pause : {false, true}) {
      ts::TestStream encoder(shape);
      const std::vector<Bytes> before = encoder.frames(kStop + 1);
      ts::PacketCounters counters;
      for (const Bytes& frame : before)
        ts::for_each_packet(frame, [&](const ts::Packet& packet) { counters.note(packet); });
      if (is_pause) encoder.shape.first_dts += silent * shape.frame_ticks;
      for (int lost = 0; lost < silent && !is_pause; ++lost) encoder.next_frame();
      Intake intake;
      Placement placement{intake};
      for (int at = silent + 1; at < silent + 11; ++at)
        take_in(intake, LocalTime{at * kFrameTime}, encoder.next_frame());
      Beacon last{.time = kZero + 1500ms,
                  .next_frame = kFirstNumber + 1,
                  .latency = Millis16{1200},
                  .input = InputState::kNoInput,
                  .frames_per_second = 50};
      last.newest_capture = kZero;
      last.stamp_at_zero = stamp_at_zero(before.back(), kZero);
      last.last_counts = counters.some();
      const auto leap_if_listening = [&](LocalTime since) {
        return start_at(kZero + ((silent + 11) * kFrameTime), intake, placement,
                        {.beacon = last, .is_own = true, .listens_since = since})
            .leap;
      };
      EXPECT_EQ(leap_if_listening(LocalTime{1s}), is_pause ? 0 : silent);
      // A pause may have ended while no source ran.
      EXPECT_EQ(leap_if_listening(LocalTime{silent * kFrameTime}), 0);
    }
  }
}

TEST(LineOfTime, ABacklogThatCameLateDoesNotShiftAllLaterTimes) {
  LineOfTime line;
  for (int at = 0; at < 50; ++at) {
    const Duration sent = at * 100ms;
    line.note(LocalTime{sent + (at >= 40 ? 170ms : 0ms)}, {.capture = kZero + sent + 3ms});
  }
  EXPECT_EQ(line.input_zero(LocalTime{6s}), kZero + 3ms);
  EXPECT_EQ(line.input_zero(LocalTime{1min}), std::nullopt);
}

TEST(LineOfTime, WhatALeaderChangesOnPurposeIsFollowedAtOnce) {
  LineOfTime line;
  for (int at = 0; at <= 50; ++at) {
    const Duration moved = at * -4ms;
    line.follow({.moved = moved});
    line.note(LocalTime{at * 100ms},
              {.capture = kZero + (at * 100ms) + moved, .base = {.moved = moved}});
  }
  EXPECT_EQ(line.input_zero(LocalTime{5s}), kZero - 200ms);
  line.follow({.set_in = 9});
  line.note(LocalTime{6s}, {.capture = kZero + 7s, .base = {.set_in = 9}});
  EXPECT_EQ(line.input_zero(LocalTime{6s}), kZero + 1s);
}

TEST_F(StartTest, AnOldHoleIsNotWorthGoingBackFor) {
  for (const int at : {10, 12, 13}) leader_sent(at, at);
  EXPECT_EQ(plan().first_number, kFirstNumber + 14);
}

TEST_F(StartTest, PicturesThatTheLeaderSkippedUnawaresAreGoneBackFor) {
  for (const int at : {28, 29}) leader_sent(at, at);
  for (const int at : {30, 31}) leader_sent(at, at + 5);
  const Start start = plan();
  EXPECT_EQ(start.first_serial, 30);
  EXPECT_EQ(start.first_number, kFirstNumber + 30);
}

TEST_F(StartTest, ALossOfTheLeadersIsGoneBackForThoughOurInputIsBehind) {
  leader_sent(44, 44);
  leader_sent(45, 48);
  for (const int at : {46, 47, 48, 49, 50}) leader_sent(at, at + 3);
  const Start start = plan();
  EXPECT_EQ(start.first_number, kFirstNumber + 45);
}

TEST_F(StartTest, NumbersAreLeftForAHoleInOurOwnInput) {
  for (const int at : {48, 49}) leader_sent(at, at);
  take_in(intake, LocalTime{90 * kFrameTime}, media(-1), /*follows_loss=*/true);
  const Start start = plan(2s);
  EXPECT_EQ(start.first_serial, 50);
  const Intake::Serial after_hole = intake.end_serial() - 1;
  EXPECT_GE(start.first_number + (after_hole - start.first_serial), kFirstNumber + 90);
  EXPECT_FALSE(start.is_cut);
}

TEST_F(StartTest, AnotherEncoderWaitsForAKeyframeAndLeavesAGap) {
  const std::vector<Bytes> theirs = ts::TestStream({.seed = 1}).frames(50);
  const std::vector<Bytes> ours = ts::TestStream({.seed = 2}).frames(50);
  Intake other_intake;
  Placement other(other_intake);
  for (int at = 0; at < 50; ++at) take_in(other_intake, LocalTime{at * kFrameTime}, ours[at]);
  for (int at = 20; at < 32; ++at) {
    other.add(std::make_shared<Frame>(Frame{.number = kFirstNumber + at,
                                            .capture = kZero + at * kFrameTime + 3ms,
                                            .latency = 1200ms,
                                            .bytes = theirs[at]}));
  }
  const Start start = start_at(kZero + 1s, other_intake, other, {.beacon = last});
  EXPECT_TRUE(start.is_cut);
  EXPECT_TRUE(start.discontinuity);
  EXPECT_GT(start.first_serial, 31);
  EXPECT_GT(start.first_number, kFirstNumber + start.first_serial);
}

TEST_F(StartTest, SoDoesALevelInputThatHasJustGoneOverToOne) {
  const std::vector<Bytes> main = ts::TestStream({.seed = 1}).frames(60);
  const std::vector<Bytes> backup =
      ts::TestStream({.first_dts = 500 * ts::kTicksPerSecond, .seed = 2}).frames(45);
  for (const int backup_from : {35, 65}) {
    Intake own;
    Placement place(own);
    for (int at = 0; at < 20; ++at) take_in(own, LocalTime{at * kFrameTime}, main[at]);
    for (int at = backup_from; at < 80; ++at)
      take_in(own, LocalTime{at * kFrameTime}, backup[at - backup_from]);
    for (int at = 0; at < 60; ++at) {
      place.add(std::make_shared<Frame>(Frame{.number = kFirstNumber + at,
                                              .capture = kZero + at * kFrameTime,
                                              .latency = 1200ms,
                                              .bytes = main[at]}));
    }
    place.take_input();
    place.compare(LocalTime{1600ms}, kZero, /*at_once=*/true);
    ASSERT_TRUE(place.is_placed());
    const std::optional<Start> start =
        find_start(own, place, {.beacon = last}, kZero + 1600ms, kZero, Way::kOnward);
    // One that comes after the feed's end starts with its own first picture.
    EXPECT_EQ(start.value().is_cut, backup_from < 60) << backup_from;
  }
}

TEST_F(StartTest, FramesFromWhileOurInputWasOutSayNothingOfTheirEncoder) {
  for (int at = 49; at < 70; ++at) leader_sent(at, at);
  for (int at = 70; at < 100; ++at)
    take_in(intake, LocalTime{at * kFrameTime}, media(at), at == 70);
  EXPECT_FALSE(plan(2s).is_cut);
}

TEST_F(StartTest, ARestartLeavesNumbersForTheFramesThatNobodyCarried) {
  last.time = kZero - 10s;
  const Start start = plan(1s, /*is_own=*/true);
  EXPECT_FALSE(start.is_cut);
  EXPECT_EQ(start.first_serial, 8) << "the oldest frame with 350 ms left";
  EXPECT_NEAR(start.first_number - last.next_frame, 500 + start.first_serial, 1);
}

}  // namespace
}  // namespace lockstep
