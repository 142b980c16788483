#include "core/ts/sound_count.h"

#include <gtest/gtest.h>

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

TEST(SoundCount, AtAConstantRateThePcrShowsALossBeforeAnyCounterDoes) {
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
  EXPECT_EQ(test.lost, 10);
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
