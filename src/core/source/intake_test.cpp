#include "core/source/intake.h"

#include <gtest/gtest.h>

#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

constexpr Duration kFrameTime = 20ms;
constexpr ts::Ticks kFrameTicks = ts::kTicksPerSecond / 50;
constexpr int kTrouble = 100;

/// An input over RTP or SRT, which tell of every loss.
class Input : EventSink {
 public:
  explicit Input(const ts::TestStreamShape& shape = {.frame_ticks = kFrameTicks}) : stream(shape) {
    framer_.handle_restart(now_, {.under_way = false, .may_hide_loss = false});
    while (pictures_ < kTrouble) send(next_picture());
  }

  Bytes next_picture() {
    wait(kFrameTime);
    ++pictures_;
    return stream.next_frame();
  }
  void send(ByteView bytes, Duration unread_for = {}) {
    framer_.handle_bytes(now_, now_ - unread_for, bytes);
  }
  void lose() { framer_.handle_loss(now_); }
  void reconnect(size_t skipped = 0) {
    framer_.handle_restart(now_, {.may_hide_loss = false, .skipped_frames = skipped});
  }
  void change_to(const InputSender& sender) { framer_.handle_restart(now_, sender); }
  void wait(Duration span) {
    for (const LocalTime end = now_ + span; now_ < end; now_ += 1ms) framer_.advance(now_);
  }

  /// Sends one more picture. Returns how many places there are beyond one for each picture made.
  std::int64_t surplus_places() {
    send(next_picture());
    return static_cast<std::int64_t>(intake.end_serial()) - pictures_;
  }

  ts::TestStream stream;
  Intake intake;

 private:
  void report(Event /*event*/) override {}

  Framer framer_{intake, *this};
  LocalTime now_{1s};
  std::int64_t pictures_ = 0;
};

constexpr size_t kHead = 5 * ts::kPacketBytes;

TEST(Intake, ASkipIsALossOnlyIfSomeCounterShowsItSoon) {
  for (const bool loses_packets : {false, true}) {
    Input input;
    for (int index = 0; index < 5; ++index) input.stream.drop_frame();
    input.send(input.next_picture());
    const Intake::Serial skip = input.intake.end_serial() - 1;
    const LocalTime skipped_at = input.intake[skip].capture;
    ASSERT_EQ(input.intake[skip].skipped, 5);
    EXPECT_EQ(input.intake.shows_loss_from(skip, skipped_at), std::nullopt);
    for (int index = 0; index < 10; ++index) input.send(input.next_picture());
    input.intake[skip + 3].traits.incomplete = loses_packets;
    EXPECT_EQ(input.intake.shows_loss_from(skip, skipped_at + 200ms), loses_packets);
  }
}

TEST(Intake, ASkipIsNoLossWhileItsPictureMayYetOpenARun) {
  Input input;
  input.lose();
  input.send(input.next_picture());
  const Intake::Serial open = input.intake.end_serial() - 1;
  ASSERT_TRUE(input.intake[open - 1].traits.incomplete);
  EXPECT_EQ(input.intake.shows_loss_from(open, input.intake.newest_at()), std::nullopt);
}

TEST(Intake, AFrameWaitsForWhatFollowsAFullDatagramIfItsSenderFlushes) {
  Input input;
  const auto send = [&input](ByteView frame) {
    for (size_t at = 0; at < frame.size(); at += kRtpPayloadBytes)
      input.send(frame.subspan(at, std::min(kRtpPayloadBytes, frame.size() - at)));
  };
  for (int index = 0; index < 150; ++index) send(input.next_picture());
  Bytes frame = input.next_picture();
  Bytes null(ts::kPacketBytes);
  std::ranges::copy(Bytes{ts::kSyncByte, 0x1f, 0xff, 0x10}, null.begin());
  while (frame.size() % kRtpPayloadBytes != 0) frame.insert(frame.end(), null.begin(), null.end());
  send(frame);
  input.wait(500ms);
  input.send(null);
  EXPECT_EQ(input.surplus_places(), 0);
  EXPECT_EQ(input.intake[kTrouble + 150].bytes.size(), frame.size() + null.size());
}

TEST(Intake, KeepsTheLateRestOfAFrameAndKnowsItForPartOfThat) {
  Input input;
  Bytes frame = input.next_picture();
  const auto tail = [&frame] { return ByteView(frame).last(ts::kPacketBytes); };
  for (; ts::Packet(tail()).pid() == input.stream.shape.video_pid; frame = input.next_picture())
    input.send(frame);
  input.send(ByteView(frame).first(frame.size() - ts::kPacketBytes));
  const Intake::Serial head = input.intake.end_serial() - 1;
  input.wait(350ms);
  input.send(tail(), /*unread_for=*/350ms);
  input.send(input.next_picture());
  EXPECT_TRUE(std::ranges::equal(input.intake[head + 1].bytes, tail()));
  EXPECT_EQ(input.intake.last_piece_of(head, frame.size()), head + 1);
  EXPECT_EQ(input.intake.last_piece_of(head, frame.size() - ts::kPacketBytes), head);
}

TEST(Intake, EachLostPictureHasAPlace) {
  for (const int lost : {1, 2, 7, 30, 200}) {
    for (const bool has_head : {false, true}) {
      for (const bool has_tail : {false, true}) {
        Input input;
        for (int index = 0; index < lost; ++index) {
          const Bytes picture = input.next_picture();
          if (index == 0 && has_head) input.send(ByteView(picture).first(kHead));
          input.lose();
          if (index == lost - 1 && has_tail) input.send(ByteView(picture).subspan(2 * kHead));
        }
        EXPECT_EQ(input.surplus_places(), 0) << lost << " " << has_head << " " << has_tail;
      }
    }
  }
}

TEST(Intake, SoHasEachThatWasLostWhileTheSenderCalledAgain) {
  // The second of these goes on at a keyframe.
  for (const int lost : {3, 50, 200}) {
    for (const bool has_tail : {false, true}) {
      Input input;
      Bytes last;
      for (int index = 0; index < lost; ++index) last = input.next_picture();
      input.reconnect();
      if (has_tail) input.send(ByteView(last).subspan(kHead));
      EXPECT_EQ(input.surplus_places(), 0) << lost << " " << has_tail;
    }
  }
}

TEST(Intake, EvenIfItGoesOnWithTheCountThatAMuxerBeginsWith) {
  int tried = 0;
  for (int lost = 1; lost < 100; ++lost) {
    Input input;
    const unsigned due = ts::Packet(input.next_picture()).counter();
    for (int index = 1; index < lost; ++index) input.next_picture();
    const Bytes next = input.next_picture();
    const unsigned found = ts::Packet(next).counter();
    if (found > 1 || found == due || (kTrouble + lost) % 30 == 0) continue;
    ++tried;
    input.reconnect();
    input.send(next);
    EXPECT_EQ(input.surplus_places(), 0) << lost;
  }
  EXPECT_GT(tried, 3);
}

TEST(Intake, OrWithTheCountThatWasDue) {
  int tried = 0;
  for (int lost = 7; lost < 90; ++lost) {
    Input input;
    const unsigned due = ts::Packet(input.next_picture()).counter();
    for (int index = 1; index < lost; ++index) input.next_picture();
    const Bytes next = input.next_picture();
    if (ts::Packet(next).counter() != due) continue;
    ++tried;
    input.reconnect();
    input.send(ByteView(next).first(kHead));
    input.send(ByteView(next).subspan(kHead));
    for (int index = 0; index < 10; ++index) input.send(input.next_picture());
    EXPECT_EQ(input.surplus_places(), 0) << lost;
  }
  EXPECT_GT(tried, 2);
}

TEST(Intake, APauseAtAChangeOfSenderIsNoLossAndCostsNoPicture) {
  Input input;
  for (int index = 0; index < 30; ++index) input.stream.drop_frame();
  input.wait(30 * kFrameTime);
  input.reconnect();
  input.send(input.next_picture());
  input.wait(200ms);
  EXPECT_EQ(input.intake.end_serial(), kTrouble + 1);
  EXPECT_EQ(input.surplus_places(), 0);
}

TEST(Intake, PicturesThatTheTransportHasCountedHavePlacesWhateverTheStamps) {
  for (const bool has_tail : {false, true}) {
    Input input;
    Bytes last;
    for (int index = 0; index < 700; ++index) last = input.next_picture();
    input.stream.shape.first_dts = 0;
    input.reconnect(700);
    if (has_tail) input.send(ByteView(last).subspan(kHead));
    EXPECT_EQ(input.surplus_places(), 0) << has_tail;
  }
}

/// Frames of sound alone, whose PCR has a PID of its own or not.
class Radio : public testing::TestWithParam<ts::Pid> {
 protected:
  /// How many more places than frames there are after that than before.
  std::int64_t surplus_after(const std::function<void(Input&)>& trouble) {
    Input input(shape_);
    const std::int64_t before = input.surplus_places();
    trouble(input);
    for (int index = 0; index < 20; ++index) input.send(input.next_picture());
    return input.surplus_places() - before;
  }

  ts::TestStreamShape shape_{
      .video_pid = ts::kNullPid, .pcr_pid = GetParam(), .frame_ticks = kFrameTicks};
};

INSTANTIATE_TEST_SUITE_P(PcrPid, Radio, testing::Values(ts::TestStream::kAudioPid, 0x30));

TEST_P(Radio, EachLostFrameHasAPlace) {
  // Only every second frame has sound, whose counter shows a loss.
  for (const int lost : {2, 7, 30, 200}) {
    for (const bool calls_again : {false, true}) {
      const auto trouble = [&](Input& input) {
        for (int index = 0; index < lost; ++index) input.next_picture();
        calls_again ? input.reconnect() : input.lose();
      };
      EXPECT_EQ(surplus_after(trouble), 0) << lost << " " << calls_again;
    }
  }
}

TEST_P(Radio, AndEachThatTheTransportHasCounted) {
  const auto skip = [](Input& input) {
    input.stream.frames(701);
    input.reconnect(701);
  };
  // Until the tables come, the new sender's frames are cut by time.
  EXPECT_NEAR(surplus_after(skip), 701, 1);
}

TEST_P(Radio, NeitherAPauseNorAnotherEncoderIsALoss) {
  const auto pause = [](Input& input) {
    for (int index = 0; index < 30; ++index) input.stream.drop_frame();
    input.wait(30 * kFrameTime);
  };
  EXPECT_EQ(surplus_after(pause), 0);
  for (const bool has_just_started : {false, true}) {
    const auto change = [&](Input& input) {
      ts::TestStreamShape other = shape_;
      other.first_dts += 5 * ts::kTicksPerSecond;
      input.wait(has_just_started ? 3s : 100ms);
      input.stream = ts::TestStream(other);
      if (!has_just_started) input.stream.frames(3);
      input.reconnect();
    };
    EXPECT_NEAR(surplus_after(change), 0, 1) << has_just_started;
  }
}

TEST_P(Radio, AFrameWithAHoleInItsSoundIsDamaged) {
  for (const size_t lost : {1, 2}) {
    Input input(shape_);
    Bytes frame = input.next_picture();
    size_t at = 0;
    while (!ts::pes_start(ts::Packet(ByteView(frame).subspan(at)))) at += ts::kPacketBytes;
    input.send(ByteView(frame).first(at + ts::kPacketBytes));
    const Intake::Serial serial = input.intake.end_serial() - 1;
    input.lose();
    input.send(ByteView(frame).subspan(at + ((1 + lost) * ts::kPacketBytes)));
    for (int index = 0; index < 5; ++index) input.send(input.next_picture());
    for (Intake::Serial any = serial - 3; any < serial + 4; ++any)
      EXPECT_EQ(input.intake[any].traits.damaged, any == serial) << lost;
  }
}

TEST(Intake, PicturesThatAreLostAcrossTheStartOfALoopAreAHole) {
  Input input;
  for (int index = 0; index < 6; ++index) input.next_picture();
  input.stream = ts::TestStream(input.stream.shape);
  for (int index = 0; index < 9; ++index) input.next_picture();
  input.lose();
  EXPECT_EQ(input.surplus_places(), -14) << "one of the 15 is counted";
  EXPECT_TRUE(input.intake[kTrouble + 1].traits.follows_hole);
}

TEST(Intake, ASenderThatCallsAgainHasItsLossCountedOnlyIfItsStampsFitTheSilence) {
  for (const int later : {-11, 0, 11}) {
    Input input;
    for (int index = 0; index < 23; ++index) input.next_picture();
    input.stream.shape.first_dts += later * kFrameTicks;
    input.reconnect();
    const std::int64_t surplus = input.surplus_places();
    input.wait(1s);
    EXPECT_EQ(surplus, later == 0 ? 0 : -23);
    EXPECT_EQ(input.intake[input.intake.end_serial() - 1].traits.follows_hole, later != 0);
  }
}

TEST(Intake, ALossBeforeAPictureThatShowsNoClockIsAHoleThereAndIsNotCountedLater) {
  ts::TestStream stream({.pcr_pid = ts::TestStream::kAudioPid, .frame_ticks = kFrameTicks});
  Intake intake;
  for (int place = 0; place < 40; ++place) {
    Bytes frame = stream.next_frame();
    if (place > 20 && place < 29) continue;
    // The flags of the PES header.
    if (place % 2 != 0) frame[4 + 7] = 0;
    const LocalTime now{1s + (kFrameTime * place)};
    intake.begin_frame(now, now, /*follows_loss=*/false);
    intake.add_bytes(now, frame, /*keyframe=*/false);
    intake.end_frame(now, {.incomplete = place == 29});
  }
  EXPECT_TRUE(intake[21].traits.follows_hole);
  EXPECT_EQ(intake[22].skipped, 0);
}

TEST(Intake, APictureThatIsLeftForAnotherSenderPlaysOnlyIfItShowsItsEnd) {
  for (const bool states_length : {false, true}) {
    for (const bool is_whole : {false, true}) {
      Input input({.frame_ticks = kFrameTicks, .states_pes_length = states_length});
      // Its muxer fills a picture's last packet with data, so no picture's end is padded.
      const auto unpadded = [&input] {
        Bytes picture = input.next_picture();
        for (MutableBytes rest = picture; !rest.empty(); rest = rest.subspan(ts::kPacketBytes)) {
          if (const ts::Packet packet(rest); packet.pid() == 0x100 && !packet.starts_unit())
            rest[3] &= 0xdfU;
        }
        return picture;
      };
      const auto next = [&] { return states_length ? input.next_picture() : unpadded(); };
      for (int index = 0; index < 200; ++index) input.send(next());
      const Bytes last = next();
      input.send(ByteView(last).first(is_whole ? last.size() : kHead));
      input.change_to({.under_way = true});
      EXPECT_EQ(input.intake[input.intake.end_serial() - 1].traits.damaged,
                !is_whole || !states_length);
    }
  }
}

// One that is joined in mid-run may be the last one behind another muxer, so that cut is logged.
TEST(Intake, AnotherEncodersStampsCountNoLoss) {
  for (const bool has_just_started : {false, true}) {
    Input input;
    input.wait(has_just_started ? 800ms : 100ms);
    input.stream = ts::TestStream({.first_dts = ts::kTicksPerSecond * 128 / 10,
                                   .frame_ticks = ts::kTicksPerSecond / 50,
                                   .seed = 2});
    if (!has_just_started) input.stream.frames(3);
    input.reconnect();
    EXPECT_EQ(input.surplus_places(), has_just_started ? 0 : 1);
  }
}

TEST(Intake, APictureThatBreaksOffAndGoesOnLaterHasOnePlace) {
  Input input;
  const Bytes picture = input.next_picture();
  input.send(ByteView(picture).first(kHead));
  input.wait(1200ms);
  ASSERT_TRUE(input.intake[kTrouble].traits.damaged);
  input.send(ByteView(picture).subspan(kHead));
  EXPECT_EQ(input.surplus_places(), 0);
}

TEST(Intake, APictureThatTheEncoderNeverMadeHasNoPlace) {
  Input input;
  for (int dropped = 0; dropped < 30; ++dropped) input.stream.drop_frame();
  input.wait(30 * kFrameTime);
  EXPECT_EQ(input.surplus_places(), 0);
}

TEST(Intake, AFeedThatStopsForLongHasLostNoPictures) {
  Input input;
  for (int stopped = 0; stopped < 600; ++stopped) input.stream.drop_frame();
  input.wait(600 * kFrameTime);
  EXPECT_EQ(input.surplus_places(), 0);
}

TEST(Intake, CountsALongLossThatTheTransportShowsIfTheStampsHaveKeptTime) {
  Input input;
  for (int lost = 0; lost < 600; ++lost) input.next_picture();
  input.lose();
  EXPECT_EQ(input.surplus_places(), 0);
}

}  // namespace
}  // namespace lockstep
