// Faults that leave every continuity counter right, and sound streams that look a little like them.

#include <gmock/gmock.h>

#include <cmath>
#include <functional>
#include <ranges>

#include "core/ts/test_stream.h"

namespace lockstep::ts {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr auto kDamaged = &FrameTraits::damaged;
constexpr Pid kVideoPid = TestStreamShape{}.video_pid;

/// The stamps wrap between frames 49 and 50, where the faults are.
constexpr TestStreamShape kShape{.first_dts = kTickWrap - (50 * kTicksPerSecond / 60),
                                 .picture_bytes = 12'000};

/// Where each packet of the frame's picture lies.
std::vector<size_t> video_in(ByteView frame) {
  std::vector<size_t> places;
  for (size_t at = 0; at < frame.size(); at += kPacketBytes) {
    if (Packet(frame.subspan(at)).pid() == kVideoPid) places.push_back(at);
  }
  return places;
}

/// Loses those packets of the picture, and no others.
void lose(Bytes& frame, size_t first, size_t count) {
  const std::vector<size_t> places = video_in(frame);
  for (size_t i = first + count; i-- > first;) {
    const auto start = frame.begin() + static_cast<std::ptrdiff_t>(places.at(i));
    frame.erase(start, start + kPacketBytes);
  }
}

/// Turns the stuffing of a picture's last packet into payload.
void fill_last_packet(Bytes& frame) { frame[video_in(frame).back() + 3] &= 0xdfU; }

class HiddenLoss : public testing::Test {
 protected:
  [[nodiscard]] size_t size_of(size_t frame) const { return video_in(frames_[frame]).size(); }
  /// The least that can be added to `packets` so that the counter shows nothing.
  static size_t to_hide(size_t packets) { return 16 - (packets % 16); }

  /// A gateway may have lost the packets, and numbered only those that it got.
  std::vector<size_t> damaged_on_any_transport() {
    TestFramer numbered;
    numbered.framer.handle_restart(numbered.now, {.may_hide_loss = false});
    numbered.play(frames_);
    numbered.finish();
    std::vector<size_t> on_raw_udp = damaged();
    EXPECT_EQ(numbered.having(kDamaged), on_raw_udp);
    return on_raw_udp;
  }

  std::vector<size_t> damaged(InputSender sender = {}) {
    test_.framer.handle_restart(test_.now, sender);
    test_.play(frames_);
    test_.finish();
    return test_.having(kDamaged);
  }

  /// The encoder drops the picture after frame 49.
  void drop_a_picture() {
    TestStream stream(kShape);
    for (size_t i = 0; i < frames_.size(); ++i) {
      if (i == 50) stream.drop_frame();
      frames_[i] = i == 50 ? Bytes{} : stream.next_frame();
    }
  }

  std::vector<Bytes> frames_ = TestStream(kShape).frames(100);
  TestFramer test_;
};

TEST_F(HiddenLoss, APictureThatIsCutShortBeforeASkipIsDamaged) {
  const size_t tail = to_hide(size_of(50));
  lose(frames_[49], size_of(49) - tail, tail);
  lose(frames_[50], 0, size_of(50));
  EXPECT_THAT(damaged_on_any_transport(), ElementsAre(49));
}

TEST_F(HiddenLoss, EvenIfOnlyEveryOtherHasATimeStamp) {
  constexpr size_t kStampFlags = 4 + 8 + 7;
  for (size_t i = 1; i < frames_.size(); i += 2) frames_[i][kStampFlags] = 0;
  const size_t tail = to_hide(size_of(50) + size_of(51));
  lose(frames_[49], size_of(49) - tail, tail);
  for (const size_t i : {50, 51}) lose(frames_[i], 0, size_of(i));
  EXPECT_THAT(damaged_on_any_transport(), ElementsAre(49));
}

TEST_F(HiddenLoss, APictureThatIsJoinedToTheTailOfAnotherIsDamaged) {
  lose(frames_[49], size_of(49) - 9, 9);
  lose(frames_[50], 0, 7);
  EXPECT_THAT(damaged_on_any_transport(), ElementsAre(49));
}

TEST_F(HiddenLoss, SoIsAWholePictureWithSuchATailEvenWithoutASilence) {
  lose(frames_[50], 0, 16);
  frames_[49] = joined({frames_[49], std::exchange(frames_[50], {})});
  EXPECT_THAT(damaged_on_any_transport(), ElementsAre(49));
}

TEST_F(HiddenLoss, ATailThatComesAfterAnOutageIsNoFrame) {
  size_t lost = 0;
  for (size_t i = 50; i < 70; ++i) {
    lost += size_of(i);
    lose(frames_[i], 0, size_of(i));
  }
  lose(frames_[70], 0, to_hide(lost));
  // Only the video shows anything.
  for (Bytes& frame : frames_) frame.resize(video_in(frame).size() * kPacketBytes);
  EXPECT_THAT(damaged_on_any_transport(), ElementsAre(50));
}

TEST_F(HiddenLoss, AStatedLengthShowsALossInsideAPictureOnAnyTransport) {
  TestStreamShape shape = kShape;
  shape.states_pes_length = true;
  frames_ = TestStream(shape).frames(100);
  lose(frames_[49], 10, 16);
  EXPECT_THAT(damaged({.may_hide_loss = false}), ElementsAre(49));
}

TEST_F(HiddenLoss, SoDoesAudioThatIsMissingFromTheMiddleOfAPictureOnRawUdp) {
  // The frame's audio moves into its picture, and loses a packet there with the video.
  const Bytes audio(frames_[50].end() - (3 * kPacketBytes), frames_[50].end());
  frames_[50].resize(frames_[50].size() - audio.size());
  lose(frames_[50], 10, 16);
  frames_[50].insert(frames_[50].begin() + (10 * kPacketBytes), audio.begin() + kPacketBytes,
                     audio.end());
  EXPECT_THAT(damaged(), ElementsAre(50));
}

TEST_F(HiddenLoss, LengthsThatAreWrongByHabitAreNotBelieved) {
  for (Bytes& frame : frames_) frame[4 + 8 + 4] = 0xff;
  EXPECT_THAT(damaged_on_any_transport(), IsEmpty());
}

TEST_F(HiddenLoss, ThePcrOfAConstantRateShowsALossInsideAPicture) {
  frames_ =
      TestStream({.first_dts = kTickWrap, .keyframe_bytes = 90'000, .mux_bps = 9e6}).frames(100);
  lose(frames_[60], 10, 16);
  EXPECT_THAT(damaged(), ElementsAre(60));
}

TEST_F(HiddenLoss, PicturesThatComeLateOrTwiceAreNotPlayedOutOfOrder) {
  frames_ = TestStream({.first_dts = kShape.first_dts, .picture_bytes = 400}).frames(100);
  const std::vector<Bytes> sent = frames_;
  std::rotate(frames_.begin() + 49, frames_.begin() + 51, frames_.begin() + 53);
  frames_.insert(frames_.begin() + 75, sent.begin() + 71, sent.begin() + 74);
  damaged();
  auto next = sent.begin();
  for (const FrameCollector::Cut& cut : test_.cuts) {
    if (cut.traits.damaged) continue;
    next = std::find(next, sent.end(), cut.bytes);
    ASSERT_NE(next++, sent.end());
  }
  EXPECT_EQ(next, sent.end());
}

TEST_F(HiddenLoss, AnEarlierPauseOfTheEncodersHidesNoLoss) {
  TestStream stream(kShape);
  test_.framer.handle_restart(test_.now, {.may_hide_loss = false});
  test_.play(stream.frames(30));
  for (int skipped = 0; skipped < 20; ++skipped) stream.drop_frame();
  test_.wait_until(test_.now + 333ms);
  test_.play(stream.frames(11));

  // Three whole pictures, of which the transport tells.
  test_.wait_until(test_.now + 50ms);
  test_.framer.handle_loss(test_.now, joined(stream.frames(3)).size());
  test_.play(stream.frames(10));
  EXPECT_THAT(test_.having(kDamaged), ElementsAre(41));
}

TEST_F(HiddenLoss, NorOneBeforeTheTransportThatJoinsTwoPictures) {
  TestStream stream(kShape);
  test_.framer.handle_restart(test_.now, {.may_hide_loss = false});
  test_.play(stream.frames(30));
  for (int skipped = 0; skipped < 20; ++skipped) stream.drop_frame();
  test_.wait_until(test_.now + 333ms);
  test_.play(stream.frames(10));

  frames_ = stream.frames(20);
  size_t lost = size_of(0) - 7;
  for (size_t frame = 1; frame < 16; ++frame) lost += size_of(frame);
  test_.send(ByteView(frames_[0]).first(7 * kPacketBytes));
  test_.wait_until(test_.now + 267ms);
  Bytes tail;
  for (const size_t at : video_in(frames_[16]) | std::views::drop(to_hide(lost)))
    tail.insert(tail.end(), &frames_[16][at], &frames_[16][at] + kPacketBytes);
  test_.play({tail, frames_[17], frames_[18]});
  EXPECT_THAT(test_.having(kDamaged), ElementsAre(40));
}

TEST_F(HiddenLoss, SoundThatTheMuxerLackedCostsNoPicture) {
  // Of the sound's three packets the middle one is missing, and the others lie inside the picture.
  const auto interleave = [](Bytes& frame, std::ptrdiff_t apart) {
    constexpr auto kSize = static_cast<std::ptrdiff_t>(kPacketBytes);
    const auto sound = frame.end() - (3 * kSize);
    std::rotate(frame.begin() + kSize, sound, sound + kSize);
    std::rotate(frame.begin() + ((1 + apart) * kSize), frame.end() - kSize, frame.end());
    frame.resize(frame.size() - kPacketBytes);
  };
  interleave(frames_[50], 1);
  EXPECT_THAT(damaged(), IsEmpty());

  TestFramer with_lengths;
  frames_ = TestStream({.states_pes_length = true}).frames(100);
  interleave(frames_[50], 20);
  with_lengths.play(frames_);
  EXPECT_THAT(with_lengths.having(kDamaged), IsEmpty());
}

TEST_F(HiddenLoss, SlowPicturesWhoseEndsComeWithTheNextAreWhole) {
  for (const Duration period : {500ms, 900ms}) {
    TestFramer test;
    test.framer.handle_restart(test.now, {});
    frames_ = TestStream({.frame_ticks = kTicksPerSecond * (period / 1ms) / 1000}).frames(20);
    Bytes held;
    for (const Bytes& frame : frames_) {
      for (const size_t at : video_in(frame))
        held.insert(held.end(), &frame[at], &frame[at] + kPacketBytes);
      const size_t full = held.size() - (held.size() % 1316);
      test.send(ByteView(held).first(full));
      held.erase(held.begin(), held.begin() + static_cast<std::ptrdiff_t>(full));
      test.wait_until(test.now + period);
    }
    EXPECT_THAT(test.having(kDamaged), IsEmpty());
    EXPECT_GE(test.cuts.size(), 19);
  }
}

TEST_F(HiddenLoss, SoAreThoseWhoseEndsComeAMomentBeforeTheNext) {
  TestFramer test;
  test.framer.handle_restart(test.now, {});
  for (const Bytes& frame : TestStream({.frame_ticks = kTicksPerSecond / 2}).frames(20)) {
    const size_t end = video_in(frame).back();
    test.send(ByteView(frame).first(end));
    test.wait_until(test.now + 495ms);
    test.send(ByteView(frame).subspan(end));
    test.wait_until(test.now + 5ms);
  }
  EXPECT_THAT(test.having(kDamaged), IsEmpty());
  EXPECT_GE(test.cuts.size(), 19);
}

TEST_F(HiddenLoss, AWholePictureIsMissedWhateverCountTheNextBeginsWith) {
  for (size_t lost = 20; lost < 95; ++lost) {
    if (size_of(lost) % 16 == 0) continue;
    std::vector<Bytes> sent = frames_;
    sent[lost].clear();
    TestFramer test;
    test.play(sent);
    EXPECT_THAT(test.having(kDamaged), ElementsAre(lost));
  }
}

TEST_F(HiddenLoss, AMuxerThatRestartsWithStampsThatRunOnHasLostNothing) {
  frames_.resize(50);
  frames_.resize(80);
  std::vector<Bytes> again =
      TestStream({.first_dts = kShape.first_dts + (80 * kShape.frame_ticks), .seed = 2}).frames(20);
  const auto tables = again[0].begin() + std::ptrdiff_t(video_in(again[0]).size() * kPacketBytes);
  std::rotate(again[0].begin(), tables, again[0].end());
  frames_.insert(frames_.end(), again.begin(), again.end());
  EXPECT_THAT(damaged(), IsEmpty());
}

TEST_F(HiddenLoss, APictureThatTheEncoderDroppedCostsNoOther) {
  drop_a_picture();
  EXPECT_THAT(damaged_on_any_transport(), IsEmpty());
}

TEST_F(HiddenLoss, NorDoesItWhereEachTailWaitsForAFullDatagram) {
  drop_a_picture();
  Bytes held;
  for (Bytes& frame : frames_) {
    held = joined({held, frame});
    const size_t sent = held.size() / 1316 * 1316;
    frame.assign(held.begin(), held.begin() + static_cast<std::ptrdiff_t>(sent));
    held.erase(held.begin(), held.begin() + static_cast<std::ptrdiff_t>(sent));
  }
  frames_.push_back(held);
  EXPECT_THAT(damaged_on_any_transport(), IsEmpty());
}

TEST_F(HiddenLoss, NorWhereSuchATailComesAMomentBeforeTheNextPicture) {
  for (const Duration space : {20us, 200us, 400us}) {
    TestFramer test;
    test.framer.handle_restart(test.now, {});
    TestStream stream({.frame_ticks = kTicksPerSecond / 30, .keyframe_bytes = 12'000});
    const LocalTime zero = test.now;
    Bytes held;
    for (int picture = 1; picture < 600; ++picture) {
      test.wait_until(zero + stream.time());
      const Bytes frame = stream.next_frame();
      // The muxer writes these only with the next picture, and they push the last one's tail out.
      const std::array<std::uint8_t, kPacketBytes> null{kSyncByte, 0x1f, 0xff, 0x10};
      for (int count = 0; count < 7; ++count) held.insert(held.end(), null.begin(), null.end());
      held = joined({held, frame});
      // Padding inside a picture is a sign of its own.
      const bool runs_on = Packet(ByteView(frame).subspan(video_in(frame).rbegin()[1])).padded();
      if (picture % 23 == 0 && !runs_on) stream.drop_frame();
      for (; held.size() >= 1316; held.erase(held.begin(), held.begin() + 1316)) {
        test.send(ByteView(held).first(1316));
        test.wait_until(test.now + space);
      }
    }
    EXPECT_THAT(test.having(kDamaged), IsEmpty()) << to_ms(space);
  }
}

TEST_F(HiddenLoss, ALateTailIsNoSignIfItMeetsTheStatedLengthAndTheTransportCountsLoss) {
  test_.framer.handle_restart(test_.now, {.may_hide_loss = false});
  TestStream stream({.frame_ticks = kTicksPerSecond / 30, .states_pes_length = true});
  const LocalTime zero = test_.now;
  for (int picture = 1; picture < 600; ++picture) {
    test_.wait_until(zero + stream.time());
    const Bytes frame = stream.next_frame();
    const size_t tail = video_in(frame).back();
    test_.send(ByteView(frame).first(tail));
    if (picture % 61 == 0) {
      for (int count = 0; count < 2 + (picture / 61 % 5); ++count) stream.drop_frame();
      test_.wait_until(zero + stream.time() - 10ms);
    }
    test_.send(ByteView(frame).subspan(tail));
  }
  EXPECT_THAT(test_.having(kDamaged), IsEmpty());
}

TEST_F(HiddenLoss, APictureMayEndWithoutStuffing) {
  fill_last_packet(frames_[49]);
  EXPECT_THAT(damaged_on_any_transport(), IsEmpty());
}

TEST_F(HiddenLoss, BothAtOnceLookLikeALossAndCostOnePictureAndNoMore) {
  drop_a_picture();
  fill_last_packet(frames_[49]);
  EXPECT_THAT(damaged_on_any_transport(), ElementsAre(49));
}

TEST_F(HiddenLoss, OverATransportThatNumbersItsPacketsLostAudioAloneCostsNoPicture) {
  const Bytes audio(frames_[50].end() - (3 * kPacketBytes), frames_[50].end());
  frames_[50].resize(frames_[50].size() - audio.size());
  frames_[50].insert(frames_[50].begin() + (10 * kPacketBytes), audio.begin() + kPacketBytes,
                     audio.end());
  EXPECT_THAT(damaged({.may_hide_loss = false}), IsEmpty());
}

TEST_F(HiddenLoss, AVariableFrameRateIsAHabit) {
  TestStream stream(kShape);
  for (size_t i = 0; i < frames_.size(); ++i) {
    if (i % 5 == 0) stream.drop_frame();
    frames_[i] = stream.next_frame();
    if (i > 20 && i % 3 == 1 && i + 1 < frames_.size()) fill_last_packet(frames_[i]);
  }
  EXPECT_THAT(damaged_on_any_transport(), IsEmpty());
}

TEST_F(HiddenLoss, SoIsADropNowAndThen) {
  TestStream stream(kShape);
  frames_.clear();
  for (int drops = 0; drops < 4; ++drops) {
    std::ranges::move(stream.frames(100), std::back_inserter(frames_));
    if (drops > 0) fill_last_packet(frames_.back());
    stream.drop_frame();
  }
  frames_.push_back(stream.next_frame());
  EXPECT_THAT(damaged_on_any_transport(), IsEmpty());
}

TEST_F(HiddenLoss, ButNotOnAPathThatHasShownLossSince) {
  TestStream stream(kShape);
  frames_ = stream.frames(50);
  stream.drop_frame();
  std::ranges::move(stream.frames(150), std::back_inserter(frames_));
  lose(frames_[100], 7, 7);
  const size_t tail = to_hide(size_of(180));
  lose(frames_[179], size_of(179) - tail, tail);
  lose(frames_[180], 0, size_of(180));
  EXPECT_THAT(damaged_on_any_transport(), ElementsAre(100, 179));
}

TEST_F(HiddenLoss, AVariableRateExcusesNoLossOfANewSize) {
  TestStream stream(kShape);
  frames_.clear();
  for (const int dropped : {1, 2, 4}) {
    std::ranges::move(stream.frames(40), std::back_inserter(frames_));
    for (int count = 0; count < dropped; ++count) stream.drop_frame();
  }
  std::ranges::move(stream.frames(60), std::back_inserter(frames_));
  size_t lost = 0;
  for (size_t frame = 150; frame < 159; ++frame) {
    lost += size_of(frame);
    frames_[frame].clear();
  }
  frames_[149].resize((size_of(149) - to_hide(lost)) * kPacketBytes);
  EXPECT_THAT(damaged(), ElementsAre(149));
}

TEST_F(HiddenLoss, TablesThatCountOnShowASkipToBeTheEncoders) {
  // Tables end every sixth frame.
  TestStream stream(kShape);
  frames_ = stream.frames(79);
  fill_last_packet(frames_.back());
  for (int count = 0; count < 12; ++count) stream.drop_frame();
  std::ranges::move(stream.frames(20), std::back_inserter(frames_));
  EXPECT_THAT(damaged_on_any_transport(), IsEmpty());
}

TEST_F(HiddenLoss, TablesThatEndALossDoNotVouchForIt) {
  for (const size_t last : {78, 84, 90}) {
    SCOPED_TRACE(last);
    std::vector<Bytes> sent = frames_;
    size_t lost = 0;
    for (size_t frame = 76; frame <= last; ++frame) {
      lost += size_of(frame);
      sent[frame].erase(sent[frame].begin(),
                        frame < last
                            ? sent[frame].end()
                            : sent[frame].begin() + std::ptrdiff_t(size_of(frame) * kPacketBytes));
    }
    sent[last].resize(3 * kPacketBytes);
    sent[75].resize((size_of(75) - to_hide(lost)) * kPacketBytes);
    TestFramer test;
    test.framer.handle_restart(test.now, {.may_hide_loss = false});
    test.play(sent);
    EXPECT_THAT(test.having(kDamaged), ElementsAre(75));
  }
}

/// A sender on raw UDP that spreads each picture over its time. Frame 49 has null packets among its
/// own, so that any three of its datagrams in a row hold 16 of video.
class PacedSender : public HiddenLoss {
 protected:
  static constexpr Duration kPeriod = Duration{1s} / 60;

  PacedSender() {
    const std::array<std::uint8_t, kPacketBytes> null{kSyncByte, 0x1f, 0xff, 0x10};
    for (size_t at = 1; at * kPacketBytes < frames_[49].size(); ++at) {
      if (at % 21 > 0 && at % 21 <= 5) {
        frames_[49].insert(frames_[49].begin() + std::ptrdiff_t(at * kPacketBytes), null.begin(),
                           null.end());
      }
    }
  }

  /// `path` takes a datagram's frame, its place in that and when it is sent, and says when it
  /// comes.
  std::vector<size_t> missed(
      const std::function<std::optional<LocalTime>(size_t, size_t, LocalTime)>& path) {
    TestFramer test;
    const LocalTime start = test.now;
    test.framer.handle_restart(start, {});
    for (size_t frame = 0; frame < frames_.size(); ++frame) {
      const size_t count = (frames_[frame].size() + 1315) / 1316;
      for (size_t at = 0; at < count; ++at) {
        const auto arrived = path(frame, at, start + (kPeriod * frame) + (kPeriod * at / count));
        if (!arrived) continue;
        test.wait_until(*arrived);
        const ByteView rest = ByteView(frames_[frame]).subspan(at * 1316);
        test.send(rest.first(std::min<size_t>(1316, rest.size())));
      }
    }
    test.finish();
    damaged_ = test.having(kDamaged);
    return test.missed_of(frames_);
  }
  /// Makes the video's counter run on, as it does across a multiple of 16.
  void recount() {
    unsigned count = 0;
    for (Bytes& frame : frames_) {
      for (const size_t at : video_in(frame))
        frame[at + 3] = (frame[at + 3] & 0xf0U) | (count++ % 16);
    }
  }

  std::vector<size_t> damaged_;
};

TEST_F(PacedSender, ADropoutThatNoCounterShowsCostsItsPicture) {
  for (size_t first = 1; first < 8; ++first) {
    EXPECT_THAT(missed([first](size_t frame, size_t at, LocalTime sent) {
                  const bool is_lost = frame == 49 && at >= first && at < first + 3;
                  return is_lost ? std::nullopt : std::optional(sent);
                }),
                ElementsAre(49))
        << first;
  }
}

TEST_F(PacedSender, SoDoesOneThatLeavesOnlyItsFirstDatagram) {
  frames_ = TestStream(kShape).frames(100);
  frames_[51].resize(7 * kPacketBytes);
  recount();
  EXPECT_THAT(missed([](size_t, size_t, LocalTime sent) { return sent; }), ElementsAre(51));
}

TEST_F(PacedSender, OrAShortOneThatJoinsItToTheNext) {
  frames_ = TestStream(kShape).frames(100);
  frames_[57].resize((size_of(57) - 9) * kPacketBytes);
  lose(frames_[58], 0, 7);
  missed([](size_t, size_t, LocalTime sent) { return sent; });
  EXPECT_THAT(damaged_, ElementsAre(57));
}

TEST_F(PacedSender, OrToTheNextOnesLastDatagramAtAHighRate) {
  frames_ = TestStream({.picture_bytes = 80'000, .keyframe_bytes = 80'000}).frames(100);
  frames_[57].resize(140 * kPacketBytes);
  const size_t last = (frames_[59].size() - 1) / 1316;
  // The sound of the frame between them would show the loss.
  lose(frames_[58], 0, size_of(58));
  frames_[59].erase(frames_[59].begin(), frames_[59].begin() + std::ptrdiff_t(last * 1316));
  recount();
  missed([](size_t frame, size_t, LocalTime sent) {
    return frame == 59 ? sent + kPeriod - 300us : sent;
  });
  EXPECT_THAT(damaged_, ElementsAre(57));
}

TEST_F(PacedSender, ThatLeavesOutItsPaddingIsSoonKnownForIt) {
  const std::array<std::uint8_t, kPacketBytes> null{kSyncByte, 0x1f, 0xff, 0x10};
  frames_ = TestStream(kShape).frames(100);
  for (size_t frame = 20; frame < 100; frame += 5) {
    for (int count = 0; count < 21; ++count)
      frames_[frame].insert(frames_[frame].begin() + 1316, null.begin(), null.end());
  }
  missed([](size_t frame, size_t at, LocalTime sent) {
    const bool is_padding = frame >= 20 && frame % 5 == 0 && at >= 1 && at <= 3;
    return is_padding ? std::nullopt : std::optional(sent);
  });
  EXPECT_THAT(damaged_, ElementsAre(20, 25, 30));
}

// A queue that drains evenly, and ends just as the next picture is due, leaves the times of a loss.
TEST_F(PacedSender, AHoldUpCostsNothingButByRareChance) {
  size_t hold_ups = 0;
  size_t costs = 0;
  for (const Duration space : {0us, 300us, 800us, 1200us, 1600us}) {
    for (Duration length = 1ms; length < 40ms; length += 1300us) {
      LocalTime last = kLongAgo;
      costs += missed([&](size_t frame, size_t at, LocalTime sent) {
                 const bool is_held = frame % 10 == 9 && at == frame / 10;
                 hold_ups += is_held ? 1 : 0;
                 return last = std::max(is_held ? sent + length : sent, last + space);
               }).size();
    }
    EXPECT_TRUE(space > 0us || costs == 0);
  }
  EXPECT_LT(costs * 500, hold_ups);
}

TEST_F(PacedSender, JitterCostsNothing) {
  frames_ = TestStream({.picture_bytes = 3000}).frames(2000);
  for (const double most_ms : {0.1, 0.5, 2.0, 8.0, 30.0}) {
    Random random(1);
    EXPECT_THAT(missed([&](size_t, size_t, LocalTime sent) {
                  return sent + from_ms(most_ms * std::pow(random.uniform(), 8));
                }),
                IsEmpty())
        << most_ms;
  }
}

TEST(Packet, PrivateDataIsNoStuffing) {
  Bytes bytes{kSyncByte, 1, 0, 0x30, 4, 0x02, 2, 7, 7};
  bytes.resize(kPacketBytes);
  EXPECT_FALSE(Packet(bytes).padded());
  ++bytes[4];
  EXPECT_TRUE(Packet(bytes).padded());
}

TEST(Framer, ALaterPicturesEqualTailIsNoDuplicate) {
  const std::vector<Bytes> frames = TestStream(kShape).frames(120);
  const ByteView picture = ByteView(frames[50]).first(video_in(frames[50]).back() + kPacketBytes);
  for (const Duration silence : {0ms, 100ms}) {
    TestFramer test;
    test.play({frames.begin(), frames.begin() + 50});
    test.send(picture);
    test.wait_until(test.now + silence);
    test.send(ByteView(frames[50]).subspan(picture.size() - kPacketBytes));
    test.play({frames.begin() + 51, frames.end()});
    EXPECT_EQ(test.having(kDamaged).size(), silence > 0s ? 1 : 0);
  }
}

}  // namespace
}  // namespace lockstep::ts
