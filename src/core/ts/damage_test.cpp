#include <gmock/gmock.h>

#include <set>
#include <string>

#include "core/ts/test_stream.h"

namespace lockstep::ts {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr auto kDamaged = &FrameTraits::damaged;
constexpr auto kDiscontinuity = &FrameTraits::discontinuity;

void erase(Bytes& bytes, size_t at, size_t size) {
  const auto first = bytes.begin() + static_cast<std::ptrdiff_t>(at);
  bytes.erase(first, first + static_cast<std::ptrdiff_t>(std::min(size, bytes.size() - at)));
}

class Damage : public testing::Test {
 protected:
  std::vector<size_t> damaged() {
    test_.play(frames_);
    test_.finish();
    return test_.having(kDamaged);
  }

  std::vector<size_t> missed(const std::vector<Bytes>& sent) {
    damaged();
    return test_.missed_of(sent);
  }

  /// `counter` gets each packet with a payload, and returns its new continuity counter.
  void recount(const std::function<unsigned(const Packet&)>& counter) {
    for (Bytes& frame : frames_) {
      for (size_t at = 0; at < frame.size(); at += kPacketBytes) {
        const unsigned count = counter(Packet(ByteView(frame).subspan(at)));
        frame[at + 3] = (frame[at + 3] & 0xf0U) | (count & 0x0fU);
      }
    }
  }

  std::vector<Bytes> frames_ = TestStream().frames(120);
  TestFramer test_;
};

TEST_F(Damage, ALostDatagramMarksItsFrameAloneAndIsReported) {
  erase(frames_[50], 1316, 1316);
  EXPECT_THAT(damaged(), ElementsAre(50));
  EXPECT_EQ(test_.framer.status(test_.now).damaged_frames, 1);
  EXPECT_EQ(test_.events.count("input_damaged: edges will skip 1 frame"), 1);
}

TEST_F(Damage, TheFrameInWhichAProcessFirstHearsTheStreamIsSkippedButNoFault) {
  erase(frames_[0], 0, 1316 * 2);
  EXPECT_THAT(damaged(), ElementsAre(0));
  EXPECT_EQ(test_.framer.status(test_.now).damaged_frames, 0);
  EXPECT_EQ(test_.events.count("input_damaged"), 0);
}

TEST_F(Damage, ALostTailIsBlamedOnceThoughAudioAndTablesShowItLater) {
  frames_[48].resize(frames_[48].size() - (9 * kPacketBytes));
  EXPECT_THAT(damaged(), ElementsAre(48));
}

TEST_F(Damage, LostSoundLeavesAFrameIncompleteAndNotDamaged) {
  // The middle one of the three packets of audio that end it.
  erase(frames_[50], frames_[50].size() - (2 * kPacketBytes), kPacketBytes);
  EXPECT_THAT(damaged(), IsEmpty());
  EXPECT_THAT(test_.having(&FrameTraits::incomplete), ElementsAre(50));
}

TEST_F(Damage, ALostHeadCostsOnlyItsOwnFrame) {
  const std::vector<Bytes> sent = frames_;
  erase(frames_[50], 0, 1316);
  EXPECT_THAT(missed(sent), ElementsAre(50));
  EXPECT_THAT(test_.having(kDamaged), ElementsAre(50));
}

TEST_F(Damage, AHeadThatIsOvertakenByItsPictureBreaksIt) {
  const std::vector<Bytes> sent = frames_;
  std::ranges::rotate(frames_[50], frames_[50].begin() + 1316);
  EXPECT_THAT(missed(sent), ElementsAre(50));
}

TEST_F(Damage, AHeadThatIsOvertakenByTheNextPictureIsNoFrame) {
  const std::vector<Bytes> sent = frames_;
  frames_[51].insert(frames_[51].end(), frames_[50].begin(), frames_[50].begin() + 1316);
  erase(frames_[50], 0, 1316);
  EXPECT_THAT(missed(sent), ElementsAre(50));
}

TEST_F(Damage, ALostFrameGetsANumberAndCostsNoOther) {
  const std::vector<Bytes> sent = frames_;
  frames_[51].clear();
  EXPECT_THAT(missed(sent), ElementsAre(51));
  EXPECT_THAT(test_.having(kDamaged), ElementsAre(51));
}

TEST_F(Damage, ALossThatSplitsPacketsMarksItsFrameAlone) {
  erase(frames_[50], 1472, 1472);
  EXPECT_THAT(damaged(), ElementsAre(50));
}

TEST_F(Damage, SoDoesOneThatSplicesAPicturesLastPacketToAudio) {
  const std::vector<Bytes> sent = frames_;
  const size_t last_of_picture = frames_[50].size() - (4 * kPacketBytes);
  test_.play({frames_.begin(), frames_.begin() + 50});
  test_.send(ByteView(frames_[50]).first(last_of_picture + 150), 9000);
  test_.play({Bytes(frames_[50].end() - kPacketBytes - 100, frames_[50].end())});
  frames_.erase(frames_.begin(), frames_.begin() + 51);
  EXPECT_THAT(missed(sent), ElementsAre(50));
}

TEST_F(Damage, TheErrorBitAndABadSyncByteCount) {
  frames_[20][(3 * kPacketBytes) + 1] |= 0x80U;
  frames_[40][3 * kPacketBytes] = 0;
  EXPECT_THAT(damaged(), ElementsAre(20, 40));
}

/// Makes that packet hold what looks like a header of the video, with a sync byte a packet later.
void plant_header(Bytes& frame, size_t packet) {
  const size_t at = (packet * kPacketBytes) + 50;
  std::ranges::copy(Bytes{kSyncByte, 0x01, 0x00, 0x10}, &frame[at]);
  frame[at + kPacketBytes] = kSyncByte;
}

TEST_F(Damage, AFlaggedPacketThatSeemsToHoldAnotherCostsItsFrameAlone) {
  for (size_t packet = 1; packet < 8; ++packet) {
    frames_[10 * packet][(packet * kPacketBytes) + 1] |= 0x80U;
    plant_header(frames_[10 * packet], packet);
  }
  EXPECT_THAT(damaged(), ElementsAre(10, 20, 30, 40, 50, 60, 70));
  EXPECT_EQ(test_.bytes(), frames_);
}

TEST_F(Damage, SoDoesOneOfANewPid) {
  frames_[50][kPacketBytes + 2] = 0x77;
  plant_header(frames_[50], 1);
  EXPECT_THAT(damaged(), ElementsAre(50));
}

TEST_F(Damage, TheStreamComesBackAfterSecondsOfFlaggedNoise) {
  Random random(1);
  for (size_t place = 30; place < 90; ++place) {
    frames_[place].resize(400 * kPacketBytes);
    for (size_t at = 0; at < frames_[place].size(); ++at) {
      const size_t in_packet = at % kPacketBytes;
      frames_[place][at] =
          in_packet == 0 ? kSyncByte : random.next() | (in_packet == 1 ? 0x80U : 0U);
    }
  }
  EXPECT_THAT(damaged(), testing::Not(IsEmpty()));
  test_.cuts.erase(test_.cuts.begin(), test_.cuts.end() - 30);
  EXPECT_THAT(test_.missed_of({frames_.begin() + 90, frames_.end()}), IsEmpty());
}

/// Gives that packet so many bytes of padding.
void pad(Bytes& frame, size_t packet, std::uint8_t bytes) {
  const size_t at = packet * kPacketBytes;
  frame[at + 3] |= 0x20U;
  frame[at + 4] = bytes - 1;
  if (bytes > 1) frame[at + 5] = 0;
}

TEST_F(Damage, APictureThatStopsAfterOneByteOfPaddingIsCutShort) {
  pad(frames_.back(), 5, 1);
  frames_.back().resize(6 * kPacketBytes);
  EXPECT_THAT(damaged(), ElementsAre(119));
}

TEST_F(Damage, SoIsOneThatStopsAfterAsMuchAsItsMuxerHasPutInsideAnother) {
  pad(frames_[10], 5, 60);
  pad(frames_.back(), 5, 40);
  frames_.back().resize(6 * kPacketBytes);
  EXPECT_THAT(damaged(), ElementsAre(119));
}

TEST_F(Damage, OrAfterMoreThanThat) {
  pad(frames_[10], 5, 10);
  pad(frames_.back(), 5, 40);
  frames_.back().resize(6 * kPacketBytes);
  EXPECT_THAT(damaged(), ElementsAre(119));
}

// An open bug: that padding passes for the picture's end.
TEST_F(Damage, DISABLED_OrAfterTheFirstPaddingThatItsMuxerHasPutInsideAny) {
  pad(frames_.back(), 5, 40);
  frames_.back().resize(6 * kPacketBytes);
  EXPECT_THAT(damaged(), ElementsAre(119)) << "a picture plays cut short";
}

TEST_F(Damage, NullPacketsFromBeyondALossCostTheFrameThatTookThemIn) {
  Bytes null(kPacketBytes);
  std::ranges::copy(Bytes{kSyncByte, 0x1f, 0xff, 0x10}, null.begin());
  const std::vector<Bytes> sent = frames_;
  erase(frames_[52], 0, 1316);
  frames_[52].insert(frames_[52].begin(), null.begin(), null.end());
  EXPECT_THAT(missed(sent), ElementsAre(51, 52));
}

TEST_F(Damage, WhereFewPicturesBearAStampThoseAfterALossAreSkippedUpToTheNext) {
  frames_ = TestStream({.pcr_pid = TestStream::kAudioPid}).frames(120);
  for (size_t place = 0; place < frames_.size(); ++place) {
    // The flags of the PES header.
    if (place % 10 != 0) frames_[place][4 + 7] = 0;
  }
  const std::vector<Bytes> sent = frames_;
  frames_[53].clear();
  EXPECT_THAT(missed(sent), ElementsAre(53, 54, 55, 56, 57, 58, 59));
}

TEST_F(Damage, ALossIsCountedThoughSilenceHasEndedAPictureThatShowsNoEnd) {
  for (Bytes& frame : frames_) {
    for (MutableBytes rest = frame; !rest.empty(); rest = rest.subspan(kPacketBytes)) {
      if (const Packet packet(rest); packet.pid() == 0x100 && !packet.starts_unit())
        rest[3] &= 0xdfU;
    }
  }
  test_.play({frames_.begin(), frames_.begin() + 50});
  test_.wait_until(test_.now + 333ms);
  test_.framer.handle_loss(test_.now);
  test_.play({frames_.begin() + 70, frames_.end()});
  EXPECT_TRUE(test_.cuts.at(50).follows_loss);
}

TEST(Packet, OneThatIsFlaggedSaysNothing) {
  Bytes bytes = TestStream().next_frame();
  ASSERT_TRUE(Packet(bytes).pcr() && pes_start(Packet(bytes)));
  bytes[1] |= 0x80U;
  const Packet packet(bytes);
  EXPECT_EQ(packet.pid(), kNullPid);
  EXPECT_FALSE(packet.pcr() || pes_start(packet) || packet.starts_unit() || packet.padded());
  EXPECT_THAT(packet.payload(), IsEmpty());
}

TEST_F(Damage, ALossThatOnlyTheTransportSeesCounts) {
  test_.send(ByteView(frames_[0]).first(1316));
  test_.framer.handle_loss(test_.now);
  erase(frames_[0], 0, 1316 + (16 * kPacketBytes));
  EXPECT_THAT(damaged(), ElementsAre(0));
}

TEST_F(Damage, AnOutageMarksTheFrameThatItBroke) {
  frames_[50].resize(1316);
  for (size_t i = 51; i < 65; ++i) frames_[i].clear();
  erase(frames_[65], 0, 2 * 1316);
  EXPECT_THAT(damaged(), ElementsAre(50));
  EXPECT_THAT(test_.having(kDiscontinuity), IsEmpty());
}

TEST_F(Damage, OneOutageDoesNotExcuseTheNext) {
  for (const size_t broken : {20, 70}) {
    frames_[broken].resize(1316);
    for (size_t i = 1; i < 30; ++i) frames_[broken + i].clear();
    erase(frames_[broken + 30], 0, 2 * 1316);
  }
  EXPECT_THAT(damaged(), ElementsAre(20, 21, 41, 42));
}

TEST_F(Damage, AnOutageInsideABacklogBreaksTheFramesOnBothSides) {
  test_.play({frames_.begin(), frames_.begin() + 20});
  const LocalTime frozen = test_.now;
  test_.now += 2s;
  test_.framer.handle_bytes(test_.now, frozen, ByteView(frames_[20]).first(1316));
  erase(frames_[100], 0, 1316);
  frames_.erase(frames_.begin(), frames_.begin() + 100);
  EXPECT_THAT(damaged(), ElementsAre(20, 21));
}

TEST_F(Damage, AHoleInTheTransportCostsAFrameOnlyIfItHeldVideo) {
  for (const size_t hole : {3 * kPacketBytes, InputSink::kUnknownLoss}) {
    TestFramer test;
    for (size_t i = 0; i < frames_.size(); ++i) {
      // Frame 50 ends in three packets of audio, and frame 61 in video.
      const bool loses = i == 50 || i == 61;
      test.send(ByteView(frames_[i]).first(frames_[i].size() - (loses ? 3 * kPacketBytes : 0)));
      if (loses) test.framer.handle_loss(test.now, hole);
      test.wait_until(test.now + 16ms);
    }
    test.finish();
    EXPECT_THAT(test.having(kDamaged), ElementsAre(61));
  }
}

// Frames 49 and 51 end in video, and frame 50 in three packets of audio.
TEST_F(Damage, TheSoundOfALostPictureDoesNotPassWithThePictureBefore) {
  for (const bool is_told : {true, false}) {
    TestFramer test;
    test.play({frames_.begin(), frames_.begin() + 50});
    if (is_told) test.framer.handle_loss(test.now, frames_[50].size());
    test.play({Bytes(frames_[50].end() - (2 * kPacketBytes), frames_[50].end())});
    test.play({frames_.begin() + 51, frames_.end()});
    test.finish();
    EXPECT_THAT(test.having(kDamaged), ElementsAre(49, 50)) << is_told;
  }
}

TEST_F(Damage, APictureKeepsItsOwnSoundAfterAHoleInThat) {
  test_.play({frames_.begin(), frames_.begin() + 50});
  erase(frames_[50], frames_[50].size() - (3 * kPacketBytes), kPacketBytes);
  test_.send(ByteView(frames_[50]).first(frames_[50].size() - (2 * kPacketBytes)));
  test_.framer.handle_loss(test_.now, kPacketBytes);
  test_.play({Bytes(frames_[50].end() - (2 * kPacketBytes), frames_[50].end())});
  test_.play({frames_.begin() + 51, frames_.end()});
  EXPECT_THAT(test_.having(kDamaged), IsEmpty());
  EXPECT_TRUE(test_.cuts.at(50).bytes == frames_[50]);
}

TEST_F(Damage, InsideAPictureTheCounterVouchesOnlyForAHoleThatItCannotWrapIn) {
  for (size_t i = 0; i < frames_.size(); ++i) {
    test_.send(ByteView(frames_[i]).first(1316));
    if (i == 20 || i == 40) test_.framer.handle_loss(test_.now, (i == 20 ? 15 : 16) * kPacketBytes);
    test_.play({Bytes(frames_[i].begin() + 1316, frames_[i].end())});
  }
  EXPECT_THAT(test_.having(kDamaged), ElementsAre(40));
}

TEST_F(Damage, ASlowPictureThatLostItsEndDoesNotPassWhenItsFrameIsCutByTime) {
  TestStream stream({.pcr_pid = 0x101});
  test_.play(stream.frames(31));
  test_.send(ByteView(stream.next_frame()).first(1316));
  test_.framer.handle_loss(test_.now, 5 * 1316);
  stream.shape.video_pid = kNullPid;
  stream.shape.has_tables = false;
  frames_ = stream.frames(60);
  EXPECT_THAT(damaged(), ElementsAre(31));
}

TEST_F(Damage, ErrorsOnOtherPidsCostNothing) {
  for (size_t i = 10; i < frames_.size(); i += 6) {
    // These frames end in audio or in a table.
    Bytes& frame = frames_[i];
    if (i % 4 == 0) frame[frame.size() - kPacketBytes + 1] |= 0x80U;
    if (i % 4 == 2) frame.resize(frame.size() - kPacketBytes);
  }
  EXPECT_THAT(missed(frames_), IsEmpty());
}

/// Puts a packet without payload after the third of each picture.
void add_empty_packets(std::vector<Bytes>& frames, std::uint8_t flags) {
  Bytes empty{kSyncByte, 0x01, 0x00, 0x20, 183, flags};
  empty.resize(kPacketBytes, 0xff);
  for (Bytes& frame : frames) {
    frame.insert(frame.begin() + (3 * kPacketBytes), empty.begin(), empty.end());
  }
}

TEST_F(Damage, ACounterMayCountPacketsWithoutPayloadAndStillShowsLoss) {
  add_empty_packets(frames_, 0);
  std::map<Pid, unsigned> counters;
  recount([&counters](const Packet& packet) { return counters[packet.pid()]++; });
  const std::vector<Bytes> sent = frames_;
  erase(frames_[50], 2 * kPacketBytes, kPacketBytes);
  EXPECT_THAT(missed(sent), ElementsAre(50));
}

TEST_F(Damage, ALossBesideSuchAPacketIsNotTakenForThatHabit) {
  add_empty_packets(frames_, 0);
  const std::vector<Bytes> sent = frames_;
  erase(frames_[50], 2 * kPacketBytes, kPacketBytes);
  EXPECT_THAT(missed(sent), ElementsAre(50));
}

TEST_F(Damage, APacketWithoutPayloadMayAnnounceANewCount) {
  add_empty_packets(frames_, 0x80);
  std::map<Pid, unsigned> counters;
  recount([&counters](const Packet& packet) {
    return packet.has_payload() ? counters[packet.pid()]++ : counters[packet.pid()] += 5;
  });
  EXPECT_THAT(missed(frames_), IsEmpty());
  EXPECT_THAT(test_.having(kDiscontinuity), IsEmpty());
}

TEST_F(Damage, BytesBetweenPacketsCostNothing) {
  Random random(2);
  const auto junk = [&random](size_t most) {
    Bytes bytes(1 + random.below(most));
    std::ranges::generate(bytes, [&random] { return random.next(); });
    if (random.chance(0.2)) bytes[0] = kSyncByte;
    return bytes;
  };
  test_.play({frames_[0]});
  for (const Bytes& frame : std::span(frames_).subspan(1)) {
    for (size_t at = 0; at < frame.size(); at += 1316) {
      const ByteView packets =
          ByteView(frame).subspan(at, std::min<size_t>(1316, frame.size() - at));
      const Bytes datagram(packets.begin(), packets.end());
      test_.send(at % 3 == 0 ? joined({datagram, junk(20)}) : joined({junk(20), datagram}), 2000);
    }
    test_.wait_until(test_.now + 16ms);
  }
  const std::vector<Bytes> sent = std::exchange(frames_, {});
  EXPECT_THAT(missed(sent), IsEmpty());
}

TEST_F(Damage, NorDoesAGatewaysHeaderThatHoldsASyncByteBeforeAShortDatagram) {
  Random random(3);
  test_.play({frames_[0]});
  for (const Bytes& frame : std::span(frames_).subspan(1)) {
    for (ByteView rest = frame; !rest.empty();) {
      const size_t size = std::min(rest.size(), (1 + random.below(3)) * kPacketBytes);
      Bytes datagram(20, 0x5d);
      datagram[random.below(datagram.size())] = kSyncByte;
      datagram.insert(datagram.end(), rest.data(), rest.data() + size);
      test_.send(datagram);
      rest = rest.subspan(size);
    }
    test_.wait_until(test_.now + 16ms);
  }
  const std::vector<Bytes> sent = std::exchange(frames_, {});
  EXPECT_THAT(missed(sent), IsEmpty());
}

TEST_F(Damage, OtherDatagramsCostNothing) {
  for (const Bytes& frame : frames_) {
    test_.send(ByteView(frame).first(1316));
    test_.send(Bytes(4000, 0xab), 1000);
    test_.send(bytes_of("GET / HTTP/1.1"));
    test_.play({Bytes(frame.begin() + 1316, frame.end())});
  }
  const std::vector<Bytes> sent = std::exchange(frames_, {});
  EXPECT_THAT(missed(sent), IsEmpty());
  EXPECT_EQ(test_.events.count("not MPEG-TS"), 0);
}

TEST_F(Damage, APacketThatIsCutShortIsNotCompletedByTheNext) {
  const std::vector<Bytes> sent = frames_;
  // The last of the picture, which the three packets of audio follow.
  erase(frames_[50], frames_[50].size() - (3 * kPacketBytes) - 50, 50);
  EXPECT_THAT(missed(sent), ElementsAre(50));
}

TEST_F(Damage, UnderHeavyLossNoBrokenPictureIsPassedOffAsWhole) {
  frames_ = TestStream().frames(3000);
  std::set<std::string> pictures;
  Random random(3);
  for (Bytes& frame : frames_) {
    pictures.insert(picture_of(frame));
    for (size_t at = 0; at < frame.size() && pictures.size() > 1; at += 1316) {
      if (random.chance(0.1)) erase(frame, at, 1316);
    }
  }
  EXPECT_GT(damaged().size(), 1000);
  // A counter cannot show a loss of exactly 16 packets.
  const auto missed = std::ranges::count_if(test_.cuts, [&](const FrameCollector::Cut& cut) {
    return !cut.traits.damaged && !pictures.contains(picture_of(cut.bytes));
  });
  EXPECT_LE(missed, 3);
}

TEST_F(Damage, TheTailOfAFrameThatWasUnderWayIsNotPassedOffAsWhole) {
  erase(frames_[0], 0, 1316);
  EXPECT_THAT(damaged(), ElementsAre(0));
}

TEST_F(Damage, AnEncoderThatDiesInMidPictureLeavesABrokenFrame) {
  frames_.resize(51);
  frames_[50].resize(1316);
  EXPECT_THAT(damaged(), ElementsAre(50));
  EXPECT_EQ(test_.events.count("the input stopped in mid-frame"), 1);
}

TEST_F(Damage, NoHalfPicturePassesFromASenderThatStartsAndStopsInMidPicture) {
  const std::vector<Bytes> sent = frames_;
  erase(frames_.front(), 0, 1316);
  frames_.back().resize(1316);
  test_.framer.handle_restart(test_.now, {.may_hide_loss = false});
  EXPECT_THAT(missed(sent), ElementsAre(0, 119));
}

TEST_F(Damage, APipeThatPausesInMidPictureCostsNothing) {
  test_.framer.handle_restart(test_.now, {.may_hide_loss = false});
  const Bytes stream = joined(frames_);
  for (size_t at = 0; at < stream.size(); at += 65536) {
    test_.send(ByteView(stream).subspan(at, std::min<size_t>(65536, stream.size() - at)));
    test_.wait_until(test_.now + 500ms);
  }
  const std::vector<Bytes> sent = std::exchange(frames_, {});
  EXPECT_THAT(missed(sent), IsEmpty());
}

TEST_F(Damage, ARestartThatCutsAPictureShortCostsThatFrameAlone) {
  const std::vector<Bytes> again = TestStream({.first_dts = kTicksPerSecond, .seed = 2}).frames(20);
  for (size_t packets = 1; packets < 20; ++packets) {
    TestFramer test;
    test.play({frames_.begin(), frames_.begin() + 50});
    test.send(ByteView(frames_[50]).first(packets * kPacketBytes));
    test.play(again);
    test.finish();
    EXPECT_THAT(test.having(kDamaged), ElementsAre(50)) << packets;
  }
}

/// The stream from that picture on, as ffmpeg sends it: with the tables before it.
std::vector<Bytes> led_by_tables(std::vector<Bytes> frames, size_t first) {
  frames.erase(frames.begin(), frames.begin() + static_cast<std::ptrdiff_t>(first));
  Bytes tables;
  Bytes rest;
  for_each_packet(frames[0], [&](const Packet& packet) {
    Bytes& part = packet.pid() == kPatPid || packet.pid() == TestStream::kPmtPid ? tables : rest;
    part.insert(part.end(), packet.bytes().begin(), packet.bytes().end());
  });
  frames[0] = rest;
  frames.insert(frames.begin(), tables);
  return frames;
}

TEST_F(Damage, TablesThatOpenAStreamPassHoweverSoonItStarts) {
  frames_ = led_by_tables(frames_, 0);
  EXPECT_THAT(damaged(), IsEmpty());
  EXPECT_TRUE(test_.bytes() == frames_);
}

TEST_F(Damage, TablesThatAreHeardFirstInMidStreamAreTheTailOfAFrame) {
  const std::vector<Bytes> frames = TestStream().frames(600);
  for (size_t first = 6; first < 480; first += 6) {
    const std::vector<Bytes> heard = led_by_tables(frames, first);
    TestFramer test;
    test.play({heard.begin(), heard.begin() + 4});
    test.finish();
    EXPECT_THAT(test.having(kDamaged), ElementsAre(0)) << first;
  }
}

TEST_F(Damage, TablesPassAtARestartWhoseStampsSeemToGoOn) {
  test_.play(frames_);
  test_.wait_until(test_.now + 1s);
  frames_ = led_by_tables(TestStream({.first_dts = 13 * kTicksPerSecond, .seed = 2}).frames(9), 0);
  EXPECT_THAT(damaged(), IsEmpty());
}

TEST_F(Damage, ASenderThatIsSeenToStartMayOpenWithAnyTables) {
  test_.framer.handle_restart(test_.now);
  frames_ = led_by_tables(frames_, 18);
  EXPECT_THAT(damaged(), IsEmpty());
}

TEST_F(Damage, ADuplicateIsLegalAndStartsNoFrame) {
  for (const size_t i : {30, 31}) {
    const Bytes first(frames_[i].begin(), frames_[i].begin() + kPacketBytes);
    frames_[i].insert(frames_[i].begin(), first.begin(), first.end());
  }
  EXPECT_THAT(damaged(), IsEmpty());
  EXPECT_TRUE(test_.bytes() == frames_);
}

TEST_F(Damage, CountersThatNeverMoveAreNotBelieved) {
  recount([](const Packet&) { return 0; });
  EXPECT_THAT(damaged(), IsEmpty());
  EXPECT_TRUE(test_.bytes() == frames_);
}

TEST_F(Damage, OneCounterForAllPidsIsNotBelieved) {
  unsigned next = 0;
  recount([&next](const Packet&) { return next++; });
  EXPECT_THAT(damaged(), IsEmpty());
}

TEST_F(Damage, RandomCountersAreNotBelieved) {
  Random random(1);
  recount([&random](const Packet&) { return random.below(16); });
  EXPECT_THAT(damaged(), IsEmpty());
}

TEST_F(Damage, CountersMayStartAgainInEachPesPacket) {
  std::map<Pid, unsigned> counters;
  recount([&counters](const Packet& packet) {
    if (packet.starts_unit()) counters[packet.pid()] = 1;
    return counters[packet.pid()]++;
  });
  EXPECT_THAT(damaged(), IsEmpty());
}

TEST_F(Damage, CountersMayStartAgainInEachSegment) {
  std::map<Pid, unsigned> counters;
  int pictures = 0;
  recount([&](const Packet& packet) {
    if (packet.pid() == 0x100 && packet.starts_unit() && pictures++ % 30 == 0) counters.clear();
    return counters[packet.pid()]++;
  });
  EXPECT_THAT(damaged(), IsEmpty());
}

TEST_F(Damage, ALoopPassesOnlyWholePicturesWhereverTheFileWasCut) {
  std::set<std::string> pictures;
  for (const Bytes& frame : frames_) pictures.insert(picture_of(frame));
  const Bytes stream = joined(frames_);
  Random random(5);
  for (int attempt = 0; attempt < 100; ++attempt) {
    const size_t packets = stream.size() / kPacketBytes / 3;
    const ByteView file = ByteView(stream).subspan(
        random.below(packets) * kPacketBytes, (packets + random.below(packets)) * kPacketBytes);
    TestFramer test;
    for (int loop = 0; loop < 3; ++loop) {
      test.framer.handle_restart(test.now);
      test.send(file);
    }
    test.finish();
    for (const FrameCollector::Cut& cut : test.cuts) {
      const std::string picture = picture_of(cut.bytes);
      if (picture.empty()) continue;
      EXPECT_NE(cut.traits.damaged, pictures.contains(picture)) << attempt;
    }
    EXPECT_EQ(test.having(kDiscontinuity).size(), 2) << attempt;
    EXPECT_EQ(joined(test.bytes()).size(), 3 * file.size());
  }
}

TEST_F(Damage, ALoopThatTheSenderMakesUnannouncedIsASeamToo) {
  std::set<std::string> pictures;
  for (const Bytes& frame : frames_) pictures.insert(picture_of(frame));
  const Bytes stream = joined(frames_);
  Random random(5);
  for (int attempt = 0; attempt < 100; ++attempt) {
    const size_t packets = stream.size() / kPacketBytes / 3;
    const ByteView file = ByteView(stream).subspan(
        random.below(packets) * kPacketBytes, (packets + random.below(packets)) * kPacketBytes);
    TestFramer test;
    test.framer.handle_restart(test.now);
    for (int loop = 0; loop < 3; ++loop) test.send(file);
    test.finish();
    EXPECT_EQ(test.having(kDiscontinuity).size(), 2) << attempt;
    size_t bytes = 0;
    for (const FrameCollector::Cut& cut : test.cuts) {
      // A picture whose start is lost gets a frame that opens with a null packet.
      bytes += cut.bytes.size() - (Packet(cut.bytes).pid() == kNullPid ? kPacketBytes : 0);
      const std::string picture = picture_of(cut.bytes);
      if (picture.empty()) continue;
      EXPECT_NE(cut.traits.damaged, pictures.contains(picture)) << attempt;
    }
    EXPECT_EQ(bytes, 3 * file.size()) << attempt;
  }
}

/// Where each packet of the video lies that starts a picture, or that does not.
std::vector<size_t> video_packets(ByteView stream, bool starts) {
  std::vector<size_t> places;
  for (size_t at = 0; at < stream.size(); at += kPacketBytes) {
    const Packet packet(stream.subspan(at));
    if (packet.pid() == TestStreamShape{}.video_pid && packet.starts_unit() == starts)
      places.push_back(at);
  }
  return places;
}

TEST_F(Damage, ALoopInMidPictureIsFoundEvenIfEveryCounterIsMadeToFit) {
  std::set<std::string> pictures;
  for (const Bytes& frame : frames_) pictures.insert(picture_of(frame));
  const Bytes stream = joined(frames_);
  const std::vector<size_t> middles = video_packets(stream, false);
  Random random(6);
  for (int attempt = 0; attempt < 100; ++attempt) {
    const size_t third = middles.size() / 3;
    const size_t from = middles[random.below(third)];
    const ByteView file =
        ByteView(stream).subspan(from, middles[(2 * third) + random.below(third)] - from);
    frames_.assign(3, Bytes(file.begin(), file.end()));
    std::map<Pid, unsigned> counters;
    recount([&counters](const Packet& packet) { return counters[packet.pid()]++; });
    TestFramer test;
    test.framer.handle_restart(test.now, {.may_hide_loss = attempt % 2 == 0});
    test.send(joined(frames_));
    test.finish();
    for (const FrameCollector::Cut& cut : test.cuts) {
      const std::string picture = picture_of(cut.bytes);
      if (picture.empty()) continue;
      EXPECT_NE(cut.traits.damaged, pictures.contains(picture)) << attempt;
    }
  }
}

TEST_F(Damage, ALoopThatCutsAPicturesLastPacketInTwoDoesNotPassItFilledUp) {
  const Bytes stream = joined(frames_);
  // Frame 61 ends in video.
  const size_t end = joined({frames_.begin(), frames_.begin() + 62}).size() - 5;
  const std::vector<size_t> starts = video_packets(stream, true);
  for (size_t from = starts[2] - 1000; from < starts[2]; from += 37) {
    TestFramer test;
    test.framer.handle_restart(test.now, {.may_hide_loss = from % 2 == 0});
    const Bytes again(&stream[from], &stream[end]);
    test.send(joined({Bytes(stream.data(), &stream[end]), again}), 1'000'000);
    EXPECT_TRUE(test.cuts.at(61).traits.damaged) << from;
  }
}

TEST_F(Damage, ALoopOfWholePicturesCostsNoneWhateverTheCountersDo) {
  const std::vector<Bytes> all = frames_;
  for (std::ptrdiff_t first = 0; first < 60; ++first) {
    for (const bool made_to_fit : {false, true}) {
      frames_.clear();
      for (int loop = 0; loop < 3; ++loop)
        frames_.insert(frames_.end(), all.begin() + first, all.end());
      std::map<Pid, unsigned> counters;
      if (made_to_fit)
        recount([&counters](const Packet& packet) { return counters[packet.pid()]++; });
      TestFramer test;
      test.framer.handle_restart(test.now);
      test.play(frames_);
      test.finish();
      EXPECT_THAT(test.having(kDamaged), IsEmpty()) << first;
    }
  }
}

TEST_F(Damage, ASwitchToAnotherEncoderInMidPictureShowsInTheOtherCounters) {
  const Bytes other = joined(TestStream({.first_dts = 99 * kTicksPerSecond, .seed = 2}).frames(30));
  const std::vector<size_t> starts = video_packets(other, true);
  for (size_t kept = 1; kept <= 16; ++kept) {
    TestFramer test;
    test.framer.handle_restart(test.now, {.may_hide_loss = false});
    test.play({frames_.begin(), frames_.begin() + 50});
    test.send(ByteView(frames_[50]).first(kept * kPacketBytes));
    test.send(ByteView(other).subspan(starts[10] + (5 * kPacketBytes)));
    EXPECT_THAT(test.having(kDamaged), ElementsAre(50)) << kept;
  }
}

TEST_F(Damage, StampsThatJumpUnannouncedInMidGroupCostNothing) {
  TestStream stream;
  frames_ = stream.frames(50);
  for (const Ticks first_dts : {5000 * kTicksPerSecond, kTicksPerSecond}) {
    stream.shape.first_dts = first_dts;
    std::ranges::move(stream.frames(25), std::back_inserter(frames_));
  }
  EXPECT_THAT(damaged(), IsEmpty());
  EXPECT_THAT(test_.having(kDiscontinuity), ElementsAre(50, 75));
}

TEST_F(Damage, ARestartIsASeamWithOrWithoutWarning) {
  for (const Duration pause : {0ms, 50ms, 3000ms}) {
    for (const Ticks first_dts : {kTicksPerSecond, 5000 * kTicksPerSecond}) {
      for (const bool announced : {false, true}) {
        TestFramer test;
        test.play(frames_);
        test.wait_until(test.now + pause);
        if (announced) test.framer.handle_restart(test.now);
        const LocalTime restarted = test.now;
        test.play(TestStream({.first_dts = first_dts, .seed = 2}).frames(60));
        EXPECT_THAT(test.having(kDamaged), IsEmpty());
        EXPECT_THAT(test.having(kDiscontinuity), ElementsAre(120));
        EXPECT_EQ(test.cuts[120].capture, restarted);
      }
    }
  }
}

TEST(SeveralPrograms, OnesOwnLossCostsNoFrameButTheTransportsDoes) {
  for (const bool is_transports : {false, true}) {
    std::vector<Bytes> frames = TestStream({.several_programs = true}).frames(100);
    frames[50].erase(frames[50].begin() + (3 * kPacketBytes),
                     frames[50].begin() + (4 * kPacketBytes));
    TestFramer test;
    test.framer.handle_restart(test.now, {.may_hide_loss = false});
    test.play({frames.begin(), frames.begin() + 50});
    test.send(ByteView(frames[50]).first(3 * kPacketBytes));
    if (is_transports) test.framer.handle_loss(test.now, kPacketBytes);
    test.send(ByteView(frames[50]).subspan(3 * kPacketBytes));
    test.play({frames.begin() + 51, frames.end()});
    test.finish();
    EXPECT_EQ(test.having(&FrameTraits::damaged).size(), is_transports ? 1 : 0);
    EXPECT_EQ(joined(test.bytes()), joined(frames));
  }
}

}  // namespace
}  // namespace lockstep::ts
