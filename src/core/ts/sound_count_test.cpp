#include "core/ts/sound_count.h"

#include <gtest/gtest.h>

#include <map>

#include "core/ts/sound_check.h"
#include "core/ts/test_stream.h"

namespace lockstep::ts {
namespace {

constexpr Ticks kStep = kTicksPerSecond / 10;
constexpr size_t kFrameBytes = 3000;

/// What is counted for a step of so many usual ones, over a hole of that size.
size_t lost_in(int steps, size_t hole_bytes) {
  SoundCount count;
  for (int cut = 0; cut <= 20; ++cut) {
    count.note_whole_frame(kFrameBytes);
    count.add_cut(LocalTime{cut * 100ms}, cut * kStep, SoundCount::Way::kWhole);
  }
  count.note_hole(hole_bytes);
  return count.add_cut(LocalTime{(20 + steps) * 100ms}, (20 + steps) * kStep,
                       SoundCount::Way::kLoss);
}

TEST(SoundCount, CountsNoMoreFramesThanTheHoleCanHold) {
  EXPECT_EQ(lost_in(4, 564), 0);
  EXPECT_EQ(lost_in(2, 564), 1);
  EXPECT_EQ(lost_in(4, 3 * kFrameBytes), 3);
  EXPECT_EQ(lost_in(9, 3 * kFrameBytes), 3);
  EXPECT_EQ(lost_in(4, 0), 3) << "only the stream's counters showed it";
}

TEST(SoundCount, WhatNoStampCanCountIsAHole) {
  using enum SoundCount::Way;
  const auto after = [](Duration silence, Ticks pcr, SoundCount::Way way, size_t hole_bytes) {
    SoundCount count;
    for (int cut = 0; cut <= 20; ++cut) {
      count.note_whole_frame(kFrameBytes);
      count.add_cut(LocalTime{cut * 100ms}, cut * kStep, kWhole);
    }
    count.note_hole(hole_bytes);
    const size_t lost = count.add_cut(LocalTime{2s + silence}, pcr, way);
    return std::pair(static_cast<int>(lost), count.has_hole());
  };
  EXPECT_EQ(after(1700ms, 37 * kStep, kWhole, 0), std::pair(0, true)) << "16 that no counter shows";
  EXPECT_EQ(after(200ms, 22 * kStep, kWhole, 0), std::pair(0, true)) << "or in one even frame";
  EXPECT_EQ(after(1700ms, 0, kOtherStream, 0), std::pair(0, true)) << "the same at a loop's seam";
  EXPECT_EQ(after(200ms, 0, kOtherStream, kFrameBytes), std::pair(1, true));
  EXPECT_EQ(after(100ms, 0, kOtherStream, 0), std::pair(0, false));
}

/// Sound as ffmpeg sends it: lumps of 16 packets every 100 ms, and small ones far apart in silence.
class Lumps : public testing::Test {
 protected:
  static constexpr size_t kLoud = 2850;
  static constexpr size_t kQuiet = 1300;

  Lumps() { send_loud(20); }

  Bytes lump(size_t bytes, int steps) {
    const Bytes packets = stream_.next_video_pes(Bytes(bytes, ++filler_));
    for (int step = 0; step < steps; ++step) stream_.drop_frame();
    return packets;
  }
  void send(ByteView packets) {
    for_each_packet(packets, [this](const Packet& packet) {
      const std::optional<Ticks> pcr = packet.pcr();
      count_.add(packet, pcr.has_value());
      if (!pcr) return;
      lost_ += count_.add_cut(LocalTime{to_duration(*pcr)}, *pcr,
                              std::exchange(way_, SoundCount::Way::kWhole));
    });
  }
  void send_whole(const Bytes& packets) {
    send(packets);
    count_.note_whole_frame(packets.size());
  }
  void send_loud(int lumps) {
    for (int index = 0; index < lumps; ++index) send_whole(lump(kLoud, 1));
  }
  /// With no bytes, only a counter has shown it.
  void lose(size_t most_bytes) {
    count_.note_hole(most_bytes);
    way_ = SoundCount::Way::kLoss;
  }

  TestStream stream_{{.frame_ticks = kStep, .states_pes_length = true}};
  SoundCount count_;
  SoundCount::Way way_ = SoundCount::Way::kWhole;
  std::uint8_t filler_ = 0;
  size_t lost_ = 0;
};

TEST_F(Lumps, ALossInsideOneIsNoFrameThoughTheSoundFallsQuiet) {
  send_whole(lump(kQuiet, 1));
  send(ByteView(lump(kQuiet, 3)).first(7 * kPacketBytes));
  lose(7 * kPacketBytes);
  send_whole(lump(kQuiet, 3));
  // A table's counter shows the same loss again.
  lose(0);
  send_loud(2);
  EXPECT_EQ(lost_, 0);
}

TEST_F(Lumps, ThatAreLostSoonAfterAQuietMomentAreCounted) {
  send_whole(lump(kQuiet, 4));
  send_loud(10);
  for (int index = 0; index < 3; ++index) lump(kLoud, 1);
  lose(9 * 7 * kPacketBytes);
  send_loud(2);
  EXPECT_EQ(lost_, 3);
}

TEST_F(Lumps, ThatAreLostWhileTheyComeUnevenlyAreAHole) {
  send_whole(lump(kQuiet, 4));
  send_loud(2);
  for (int index = 0; index < 8; ++index) lump(kLoud, 1);
  lose(0);
  send_loud(1);
  EXPECT_EQ(lost_, 1) << "two quiet ones would fit";
  EXPECT_TRUE(count_.has_hole());
}

TEST_F(Lumps, ALostStartCountsThoughItsStepIsShorterThanTheLast) {
  for (int index = 0; index < 3; ++index) send_whole(lump(kQuiet, 4));
  send_loud(1);
  send(ByteView(lump(kLoud, 1)).subspan(7 * kPacketBytes));
  lose(0);
  send_loud(2);
  EXPECT_EQ(lost_, 1);
}

TEST_F(Lumps, TheirLengthsShowALossThatTheCounterHides) {
  send(ByteView(lump(kLoud, 1)).first(5 * kPacketBytes));
  send(ByteView(lump(kLoud - 50, 1)).subspan(5 * kPacketBytes));
  send_loud(2);
  EXPECT_EQ(lost_, 1);
}

TEST_F(Lumps, ADatagramThatComesTwiceOrOutOfTurnIsNoFrame) {
  constexpr size_t kDatagram = 7 * kPacketBytes;
  const Bytes first = lump(kLoud, 1);
  const Bytes second = lump(kLoud, 1);
  send(ByteView(first).first(2 * kDatagram));
  send(ByteView(second).first(kDatagram));
  lose(0);
  send(ByteView(first).subspan(2 * kDatagram));
  send(ByteView(second).subspan(kDatagram));
  send_loud(2);
  EXPECT_EQ(lost_, 0);
  const Bytes third = lump(kLoud, 1);
  send(ByteView(third).first(2 * kDatagram));
  lose(0);
  send(ByteView(third).subspan(kDatagram));
  send_loud(2);
  EXPECT_EQ(lost_, 0);
}

TEST_F(Lumps, AMuxerThatCountsAfreshBetweenTwoHasLostNone) {
  stream_ = TestStream(stream_.shape);
  lump(kQuiet, 20);
  lose(0);
  send_loud(2);
  EXPECT_EQ(lost_, 0);
}

TEST_F(Lumps, AnUnfinishedOneIsNoLossIfTheCutFallsInsideIt) {
  SoundCheck check;
  const auto add = [&check](const Packet& packet) {
    check.note_counter(packet);
    check.add(packet, packet.starts_unit());
  };
  for (int index = 0; index < 10; ++index) for_each_packet(lump(kLoud, 1), add);
  for_each_packet(ByteView(lump(kLoud, 1)).first(2 * kPacketBytes), add);
  EXPECT_TRUE(check.is_harmed());
  check.note_cut_in_sound();
  EXPECT_FALSE(check.is_harmed());
}

TEST(SoundCount, AtAConstantRateAShortfallThatNoCounterHasShownIsAHoleOfUnknownSize) {
  struct : TestFramer {
    void note_skipped(size_t frames) override { lost += frames; }
    size_t lost = 0;
  } test;
  TestStream radio({.video_pid = kNullPid,
                    .pcr_pid = 0x30,
                    .frame_ticks = kTicksPerSecond / 50,
                    .mux_bps = 1'504'000});
  for (int frame = 0; frame < 200; ++frame) {
    const Bytes bytes = radio.next_frame();
    if (frame < 100 || frame >= 110) test.send(bytes);
    test.wait_until(test.now + 20ms);
  }
  EXPECT_EQ(test.lost, 0);
  EXPECT_EQ(test.having(&FrameTraits::follows_hole).size(), 1);
}

/// A stream at a constant rate, which comes by a transport that counts its losses.
class Dropout : public testing::Test {
 protected:
  static constexpr size_t kStepBytes = 20 * kPacketBytes;
  static constexpr std::array<std::uint8_t, 4> kNullHeader{kSyncByte, 0x1f, 0xff, 0x10};

  /// Sends 20 ms of it at a time, but for `lost` such steps after the first 100. Any pictures
  /// stop after the first 30.
  void play(TestStreamShape shape, int lost) {
    shape.pcr_pid = 0x30;
    shape.picture_bytes = shape.keyframe_bytes = 500;
    shape.frame_ticks = kTicksPerSecond / 50;
    shape.mux_bps = kStepBytes * 8 * 50;
    TestStream stream(shape);
    test_.framer.handle_restart(test_.now, {.may_hide_loss = false});
    for (int step = 0; step < 200; ++step) {
      Bytes bytes = stream.next_frame();
      for (MutableBytes rest = bytes; !rest.empty(); rest = rest.subspan(kPacketBytes)) {
        if (step >= 30 && Packet(rest).pid() == shape.video_pid)
          std::ranges::copy(kNullHeader, rest.begin());
      }
      if (step == 100 + lost) {
        test_.framer.handle_loss(test_.now, lost * kStepBytes);
        // The dropout does not end just at a cut.
        Bytes null(kPacketBytes);
        std::ranges::copy(kNullHeader, null.begin());
        test_.send(null);
      }
      if (step < 100 || step >= 100 + lost) test_.send(bytes);
      test_.wait_until(test_.now + 20ms);
    }
  }

  /// Each frame, played or lost, has its own 20 ms.
  void expect_all_counted() {
    EXPECT_GE(test_.lost, 14);
    for (size_t at = 60; at + 1 < test_.cuts.size(); ++at) {
      const auto places = static_cast<double>(1 + test_.lost_before[at + 1]);
      const Duration step = test_.cuts[at + 1].capture - test_.cuts[at].capture;
      EXPECT_NEAR(to_seconds(step) / places, 0.02, 0.003) << at;
      EXPECT_NEAR(to_seconds(test_.cuts[at].traits.span), 0.02, 0.003) << at;
    }
  }

  struct : TestFramer {
    void note_skipped(size_t frames) override { lost += lost_before[cuts.size()] = frames; }
    std::map<size_t, size_t> lost_before;
    size_t lost = 0;
  } test_;
};

TEST_F(Dropout, TakesItsTimeFromTheFrameBeforeIt) {
  play({.video_pid = kNullPid}, 15);
  expect_all_counted();
}

TEST_F(Dropout, HasItsTimeThoughTheSilenceHasEndedThatFrame) {
  play({.video_pid = kNullPid}, 22);
  expect_all_counted();
  // It is dated before it came, so it must not play.
  EXPECT_EQ(test_.having(&FrameTraits::damaged).size(), 1);
}

TEST_F(Dropout, IsCountedWhileTheVideoRests) {
  play({}, 15);
  expect_all_counted();
}

TEST(SoundCount, AtAConstantRateAnUnevenPcrAndTheWaitForADatagramAreNoLoss) {
  constexpr double kRate = 400'000;
  constexpr Pid kPcrPid = 0x30;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Random random(seed);
    TestStream radio({.video_pid = kNullPid,
                      .pcr_pid = kPcrPid,
                      .frame_ticks = kTicksPerSecond / 50,
                      .mux_bps = kRate,
                      .states_pes_length = true});
    Bytes all;
    for (int frame = 0; frame < 500; ++frame) {
      Bytes bytes = radio.next_frame();
      // A null packet takes the PCR's place.
      if (frame > 50 && frame % 23 == 0)
        std::ranges::copy(Bytes{kSyncByte, 0x1f, 0xff}, bytes.begin());
      all.insert(all.end(), bytes.begin(), bytes.end());
    }
    TestFramer test;
    const LocalTime start = test.now;
    for (size_t at = 0; at + 1316 <= all.size(); at += 1316) {
      const double due = static_cast<double>(at) * 8 / kRate;
      test.wait_until(start + from_seconds(due + random.between(0, 0.02)));
      test.send(ByteView(all).subspan(at, 1316));
    }
    EXPECT_GT(test.cuts.size(), 400);
    EXPECT_EQ(test.having(&FrameTraits::damaged), std::vector<size_t>{}) << "seed " << seed;
  }
}

}  // namespace
}  // namespace lockstep::ts
