// What comes between two pictures, after silence has ended the first one's frame.

#include <gmock/gmock.h>

#include <set>

#include "core/ts/test_stream.h"

namespace lockstep::ts {
namespace {

/// Sends each frame's picture, and the rest of those at `held` after `wait`.
void play(TestFramer& test, const std::vector<Bytes>& frames, Duration period,
          const std::set<size_t>& held, Duration wait) {
  test.framer.handle_restart(test.now, {.may_hide_loss = false});
  for (size_t place = 0; place < frames.size(); ++place) {
    const ByteView frame = frames[place];
    size_t end = frame.size();
    while (Packet(frame.subspan(end - kPacketBytes)).pid() != TestStreamShape{}.video_pid)
      end -= kPacketBytes;
    ASSERT_TRUE(!held.contains(place) || end < frame.size());
    const LocalTime next = test.now + period;
    test.send(frame.first(end));
    if (held.contains(place)) test.wait_until(test.now + wait);
    test.send(frame.subspan(end));
    test.wait_until(next);
  }
  test.finish();
}

TEST(Framer, TheLateRestOfAFrameIsSkipped) {
  TestFramer test;
  play(test, TestStream().frames(120), Duration{1s} / 60, {50}, 900ms);
  EXPECT_THAT(test.having(&FrameTraits::damaged), testing::ElementsAre(51));
  EXPECT_EQ(test.events.count("came too late"), 1);
}

TEST(Framer, AShortStallDoesNotMakeTwoFramesOfOne) {
  TestFramer test;
  play(test, TestStream().frames(120), Duration{1s} / 60, {50}, 500ms);
  EXPECT_EQ(test.cuts.size() - test.having(&FrameTraits::damaged).size(), 120)
      << "the rest is a frame of its own";
}

TEST(Framer, NorDoesOneInTheLastFrameBeforeAStop) {
  TestFramer test;
  play(test, TestStream().frames(51), Duration{1s} / 60, {50}, 500ms);
  EXPECT_THAT(test.having(&FrameTraits::damaged), testing::ElementsAre(51));
}

TEST(Framer, AnEncoderThatStallsInsideFramesLosesOnlyTheFirstLateRest) {
  TestFramer test;
  const std::vector<Bytes> frames = TestStream().frames(200);
  play(test, frames, Duration{1s} / 60, {50, 80, 110, 140}, 500ms);
  EXPECT_THAT(test.having(&FrameTraits::damaged), testing::ElementsAre(51));
  test.cuts.erase(test.cuts.begin(), test.cuts.begin() + 52);
  EXPECT_THAT(test.missed_of({frames.begin() + 51, frames.end()}), testing::IsEmpty());
}

TEST(Framer, NorDoesItLoseAnotherTenMinutesLater) {
  TestFramer test;
  TestStream stream;
  for (int minutes = 0; minutes < 16; minutes += 4) {
    play(test, stream.frames(60), Duration{1s} / 60, {50}, 500ms);
    test.wait_until(test.now + 4min);
  }
  EXPECT_THAT(test.having(&FrameTraits::damaged), testing::ElementsAre(51));
}

TEST(Framer, LumpsThatBeginWithTablesAndSoundLoseNothing) {
  TestFramer test;
  test.framer.handle_restart(test.now, {.may_hide_loss = false});
  int lumps = 0;
  for (const Bytes& frame : TestStream().frames(600)) {
    for_each_packet(frame, [&](const Packet& packet) {
      if (packet.pid() == kPatPid && packet.counter() % 4 == 0 && lumps++ > 0)
        test.wait_until(test.now + 400ms);
      test.send(packet.bytes());
    });
  }
  test.finish();
  EXPECT_GT(lumps, 16);
  EXPECT_THAT(test.having(&FrameTraits::damaged), testing::IsEmpty());
  EXPECT_EQ(test.cuts.size(), 600);
}

TEST(Framer, AFrameThatHasWaitedInVainDoesNotSpanThePause) {
  TestFramer test;
  TestStream stream;
  play(test, stream.frames(60), Duration{1s} / 60, {50}, 500ms);
  test.play(stream.frames(30));
  test.wait_until(test.now + 600ms);
  test.play(stream.frames(1));
  EXPECT_LT(test.cuts.back().traits.span, 20ms);
}

TEST(Framer, TablesThatCountOnTo0AreTheRestOfAFrameThatHasNotBeenFlushed) {
  TestFramer test;
  TestStream stream;
  std::vector<Bytes> frames = stream.frames(96);
  test.play(frames);
  ByteView frame = frames.emplace_back(stream.next_frame());
  size_t tables = 0;
  while (Packet(frame.subspan(tables)).pid() != kPatPid) tables += kPacketBytes;
  ASSERT_EQ(Packet(frame.subspan(tables)).counter(), 0);
  // Null packets fill the last datagram before them.
  Bytes null(kPacketBytes);
  std::ranges::copy(Bytes{kSyncByte, 0x1f, 0xff, 0x10}, null.begin());
  for (; tables % kRtpPayloadBytes != 0; tables += kPacketBytes)
    frames.back().insert(frames.back().begin() + kPacketBytes, null.begin(), null.end());
  frame = frames.back();
  test.send(frame.first(tables));
  test.wait_until(test.now + 300ms);
  test.send(frame.subspan(tables));
  test.finish();
  EXPECT_THAT(test.missed_of(frames), testing::IsEmpty());
}

TEST(Framer, ASlowerLegBringsTheRestOfAFrameThatWaitedForAFullDatagram) {
  for (Duration held = 10ms; held < 240ms; held += 20ms) {
    TestFramer test;
    test.framer.handle_restart(test.now, {.slack = 800ms});
    TestStream stream;
    std::vector<Bytes> frames = stream.frames(50);
    test.play(frames, kPacketBytes);
    const Bytes frame = frames.emplace_back(stream.next_frame());
    test.send(ByteView(frame).first(frame.size() - kPacketBytes), kPacketBytes);
    constexpr Duration kLag = 300ms;
    test.framer.expect_more(test.now + kLag);
    test.wait_until(test.now + kLag + held);
    test.framer.handle_bytes(test.now, test.now - kLag, ByteView(frame).last(kPacketBytes));
    test.framer.handle_bytes(test.now, test.now - kLag, frames.emplace_back(stream.next_frame()));
    test.finish();
    EXPECT_THAT(test.missed_of(frames), testing::IsEmpty()) << to_ms(held);
  }
}

TEST(Framer, OtherProgramsThatRunOnAreNotHeldForTheFirstsTail) {
  TestFramer test;
  test.framer.handle_restart(test.now, {.may_hide_loss = false, .slack = 800ms});
  TestStream stream({.several_programs = true});
  test.play(stream.frames(60));
  const LocalTime stopped = test.now;
  // Each burst ends inside the other program's picture, as that of a muxer with full datagrams
  // does.
  Bytes held;
  for (const size_t before = test.cuts.size(); test.cuts.size() == before;) {
    for_each_packet(stream.next_frame(), [&](const Packet& packet) {
      if (packet.pid() != stream.shape.video_pid)
        std::ranges::copy(packet.bytes(), std::back_inserter(held));
    });
    const size_t sent = held.size() - (10 * kPacketBytes);
    test.send(ByteView(held).first(sent));
    held.erase(held.begin(), held.begin() + static_cast<std::ptrdiff_t>(sent));
    test.wait_until(test.now + (Duration{1s} / 60));
  }
  EXPECT_GT(test.now - stopped, 350ms);
  EXPECT_LT(test.now - stopped, 450ms);
}

/// Sends the frames, and holds up the last packet of one's sound for `wait`. Returns its place.
size_t hold_inside_sound(TestFramer& test, const std::vector<Bytes>& frames, Duration period,
                         Duration wait) {
  test.framer.handle_restart(test.now, {.may_hide_loss = false});
  std::optional<size_t> held;
  for (size_t place = 0; place < frames.size(); ++place) {
    const ByteView frame = frames[place];
    size_t end = frame.size();
    for (size_t at = 0; at < frame.size() && place >= 50 && !held; at += kPacketBytes) {
      const Packet packet(frame.subspan(at));
      if (packet.pid() == TestStream::kAudioPid && !packet.starts_unit()) end = at;
    }
    const LocalTime next = test.now + period;
    test.send(frame.first(end), kPacketBytes);
    if (end < frame.size()) {
      held = place;
      test.wait_until(test.now + wait);
      test.send(frame.subspan(end), kPacketBytes);
    }
    test.wait_until(next);
  }
  test.finish();
  return held.value();
}

TEST(Framer, AFrameThatASilenceEndsInsideItsSoundIsSkipped) {
  TestFramer test;
  const std::vector<Bytes> frames = TestStream({.states_pes_length = true}).frames(120);
  const size_t held = hold_inside_sound(test, frames, Duration{1s} / 60, 1100ms);
  EXPECT_THAT(test.having(&FrameTraits::damaged), testing::ElementsAre(held, held + 1));
  EXPECT_EQ(test.cuts.size(), frames.size() + 1);
}

TEST(Framer, AShorterSilenceInsideItsSoundIsWaitedOut) {
  TestFramer test;
  const std::vector<Bytes> frames = TestStream({.states_pes_length = true}).frames(120);
  hold_inside_sound(test, frames, Duration{1s} / 60, 600ms);
  EXPECT_THAT(test.missed_of(frames), testing::IsEmpty());
  EXPECT_EQ(test.cuts.size(), frames.size());
}

TEST(Framer, ASlidePlaysThoughTheEndOfItsSoundWaitsForTheNext) {
  TestFramer test;
  TestStream slides({.frame_ticks = kTicksPerSecond, .states_pes_length = true});
  hold_inside_sound(test, slides.frames(60), 1s, 900ms);
  EXPECT_THAT(test.having(&FrameTraits::damaged), testing::IsEmpty());
}

TEST(Framer, WhatLiesBetweenTwoSlidesIsInTime) {
  TestFramer test;
  play(test, TestStream({.frame_ticks = kTicksPerSecond}).frames(60), 1s, {50}, 900ms);
  EXPECT_THAT(test.having(&FrameTraits::damaged), testing::IsEmpty());
}

}  // namespace
}  // namespace lockstep::ts
