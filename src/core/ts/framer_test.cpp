#include <gmock/gmock.h>

#include <ranges>

#include "core/ts/test_stream.h"

namespace lockstep::ts {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr auto kKeyframe = &FrameTraits::keyframe;
constexpr auto kDamaged = &FrameTraits::damaged;
constexpr auto kDiscontinuity = &FrameTraits::discontinuity;

const std::map<std::string, TestStreamShape> kShapes{
    {"H264", {}},
    {"Hevc", {.video_type = 0x24}},
    {"Mpeg2", {.video_type = 0x02}},
    {"Fps59_94", {.frame_ticks = 450'450}},
    {"PcrOnItsOwnPid", {.video_pid = 0x1011, .pcr_pid = 0x1001}},
    {"NullPadding", {.mux_bps = 6e6}},
    {"StampsWrap", {.first_dts = kTickWrap - (kTicksPerSecond / 2)}},
    {"SeveralPrograms", {.several_programs = true}},
    {"TinyFrames", {.picture_bytes = 60, .keyframe_bytes = 2000}},
};

std::vector<std::string> shape_names() {
  const auto names = std::views::keys(kShapes);
  return {names.begin(), names.end()};
}

class OrdinaryStream : public testing::TestWithParam<std::string> {
 protected:
  std::vector<Bytes> frames_ = TestStream(kShapes.at(GetParam())).frames(120);
};

INSTANTIATE_TEST_SUITE_P(Shapes, OrdinaryStream, testing::ValuesIn(shape_names()),
                         [](const auto& shape) { return shape.param; });

TEST_P(OrdinaryStream, IsCutAtEachPictureAndPassesUnchanged) {
  TestFramer test;
  test.play(frames_);
  test.finish();
  EXPECT_TRUE(joined(test.bytes()) == joined(frames_));
  // Until all PMTs are in, another program may seem to be the main one.
  const std::vector<Bytes> cut = test.bytes();
  ASSERT_GE(cut.size(), frames_.size());
  EXPECT_TRUE(std::equal(frames_.begin() + 1, frames_.end(), cut.end() - 119));
  const size_t extra = cut.size() - frames_.size();
  EXPECT_THAT(test.having(kKeyframe), testing::IsSupersetOf({30 + extra, 60 + extra, 90 + extra}));
  EXPECT_LE(test.having(kKeyframe).size(), 4);
  EXPECT_THAT(test.having(kDamaged), IsEmpty());
  EXPECT_THAT(test.having(kDiscontinuity), IsEmpty());
}

TEST(FrozenSource, ABacklogOfSecondsIsSkippedAndNotPlayedLate) {
  const std::vector<Bytes> frames = TestStream().frames(300);
  for (const size_t unread : {size_t{0}, 3 * kPacketBytes}) {
    TestFramer test;
    const LocalTime start = test.now;
    test.play({frames.begin(), frames.begin() + 58});
    test.play({Bytes(frames[58].begin(), frames[58].end() - static_cast<std::ptrdiff_t>(unread))});
    test.now += 3s;
    test.framer.handle_bytes(test.now, test.now, ByteView(frames[58]).last(unread), 3s);
    test.framer.handle_bytes(test.now, test.now, joined({frames.begin() + 59, frames.end() - 61}),
                             3s);
    test.play({frames.end() - 61, frames.end()});
    test.finish();
    ASSERT_EQ(test.cuts.size(), 300);
    for (size_t at = 0; at < test.cuts.size(); ++at) {
      const bool waited = at >= 59 && at <= 238;
      if (waited && test.cuts[at].traits.damaged) continue;
      EXPECT_FALSE(test.cuts[at].traits.damaged) << at;
      // The newest of the backlog pass for new, which smoothing allows.
      const double late_ms = to_ms(test.cuts[at].capture - start) - (at * 1000.0 / 60);
      EXPECT_GE(late_ms, -1) << at;
      EXPECT_LE(late_ms, waited ? 51 : 1) << at;
    }
  }
}

TEST(FrozenSource, ABacklogOfOverASecondStaysWholeSoThatWhatIsNotOverduePlays) {
  TestStream stream;
  TestFramer test;
  const LocalTime start = test.now;
  test.play(stream.frames(60));
  test.now += 1500ms;
  test.framer.handle_bytes(test.now, test.now, joined(stream.frames(90)), 1500ms);
  test.play(stream.frames(10));
  test.finish();
  EXPECT_THAT(test.having(kDamaged), IsEmpty());
  for (size_t at = 60; at < 145; ++at) {
    EXPECT_NEAR(to_ms(test.cuts.at(at).capture - start), at * 1000.0 / 60, 1) << at;
  }
}

TEST(Framer, AnEncoderThatRestartsWithStampsThatSeemToGoOnIsTimedAfresh) {
  TestFramer test;
  test.framer.set_slack(800ms);
  test.play(TestStream().frames(60));
  test.wait_until(test.now + 1033ms);
  const LocalTime restarted = test.now;
  test.play(TestStream({.first_dts = 12 * kTicksPerSecond, .seed = 2}).frames(20));
  EXPECT_NEAR(to_ms(test.cuts.at(60).capture - restarted), 0, 0.001);
}

TEST(Framer, AnAnnouncedJumpOfTheTimeBaseIsASeamHoweverSmall) {
  for (const Duration jump : {0ms, 5ms, -100ms, 500ms}) {
    TestStream stream;
    TestFramer test;
    test.play(stream.frames(40));
    stream.shape.first_dts += jump / 1ms * kTicksPerSecond / 1000;
    std::vector<Bytes> after = stream.frames(20);
    after[0][5] |= 0x80U;
    test.play(after);
    EXPECT_EQ(test.having(kDiscontinuity), std::vector<size_t>(jump == 0s ? 0 : 1, 40));
    EXPECT_THAT(test.having(kDamaged), IsEmpty());
  }
}

TEST(Framer, CutsByTheFirstProgramThatIsOnAir) {
  TestStream stream({.several_programs = true});
  TestFramer test;
  Bytes sent;
  const auto play = [&](bool first_is_on_air) {
    for (const Bytes& frame : stream.frames(180)) {
      Bytes kept;
      for_each_packet(frame, [&](const Packet& packet) {
        if (!first_is_on_air && packet.pid() == 0x100) return;
        kept.insert(kept.end(), packet.bytes().begin(), packet.bytes().end());
      });
      test.play({kept});
      sent.insert(sent.end(), kept.begin(), kept.end());
    }
    return test.framer.status(test.now).format;
  };
  EXPECT_EQ(play(false), "H.264 on PID 80");
  EXPECT_EQ(play(true), "H.264 on PID 256");
  EXPECT_EQ(play(false), "H.264 on PID 80");
  test.finish();
  EXPECT_TRUE(joined(test.bytes()) == sent);
  EXPECT_THAT(test.having(kDamaged), IsEmpty());
  EXPECT_EQ(test.having(kDiscontinuity).size(), 2);
}

TEST(Framer, CutsAv1AsVideoAndBelievesItsFlag) {
  std::vector<Bytes> frames = TestStream({.video_type = 6}).frames(20);
  frames[10][5] |= 0x40U;
  TestFramer test;
  test.play(frames);
  EXPECT_EQ(test.framer.status(test.now).format, "AV1 on PID 256");
  test.finish();
  const std::vector<Bytes> cut = test.bytes();
  EXPECT_TRUE(std::equal(frames.begin() + 1, frames.end(), cut.end() - 19));
  EXPECT_TRUE(test.cuts.end()[-10].traits.keyframe);
  EXPECT_FALSE(test.cuts.end()[-9].traits.keyframe);
}

TEST(Framer, TellsIntraRefreshFromAnIFrame) {
  constexpr size_t kDataAt = 4 + 8 + 19;
  const Bytes recovery_point{0, 0, 1, 0x67, 0x64, 0xff, 0, 0, 1, 0x06, 6, 1, 0xc4, 0, 0, 1, 0x41};
  std::vector<Bytes> frames = TestStream().frames(10);
  for (const size_t i : {3, 5}) {
    std::ranges::copy(recovery_point, frames[i].begin() + kDataAt);
    frames[i][kDataAt + recovery_point.size()] = i == 3 ? 0x9a : 0x88;
  }
  TestFramer test;
  test.play(frames);
  EXPECT_THAT(test.having(kKeyframe), ElementsAre(3, 5));
  EXPECT_THAT(test.having(&FrameTraits::intra_refresh), ElementsAre(3));
}

TEST(Framer, APictureInSeveralPesPacketsHasOneKeyframe) {
  TestStream stream;
  std::vector<Bytes> frames = stream.frames(10);
  const auto add_picture = [&](const std::vector<Bytes>& units) {
    for (const Bytes& unit : units) {
      // The random-access flag is set on all, as GStreamer sets it on more than keyframes.
      frames.emplace_back(stream.next_video_pes(joined({{0, 0, 1}, unit})))[5] |= 0x40U;
    }
    stream.drop_frame();
  };
  const Bytes delimiter{0x09, 0xf0};
  const Bytes sps{0x67, 0x64, 0xff, 0x2a};
  const Bytes pps{0x68, 0xee, 0x3c};
  add_picture({delimiter, sps, pps, {0x65, 0x88, 0x80}, {0x65, 0x02, 0x80}});
  add_picture({delimiter, {0x41, 0x9a, 0x80}, {0x41, 0x02, 0x80}});
  add_picture({delimiter, sps, pps, {0x41, 0x88, 0x80}, {0x41, 0x02, 0x80}});
  TestFramer test;
  test.play(frames);
  test.finish();
  // A decoder can start at the headers, or with their help at the first slice.
  EXPECT_THAT(test.having(kKeyframe), ElementsAre(11, 12, 13, 19, 20, 21));
  EXPECT_THAT(test.having(kDamaged), IsEmpty());
  EXPECT_EQ(test.events.count("input_incomplete"), 0);
}

TEST(Framer, ATrackThatComesOrGoesIsNoBreakInThePictures) {
  TestStream stream;
  TestFramer test;
  for (const bool listed : {false, true, false}) {
    stream.shape.lists_private_pid = listed;
    test.play(stream.frames(40));
  }
  test.finish();
  EXPECT_THAT(test.having(kDiscontinuity), IsEmpty());
  EXPECT_THAT(test.having(kDamaged), IsEmpty());
}

TEST(Framer, NamesWhatTheEncoderLeavesOutOnce) {
  const auto warnings = [](const TestStreamShape& shape, std::string_view text) {
    TestFramer test;
    test.play(TestStream(shape).frames(400));
    return test.events.count(text);
  };
  EXPECT_EQ(warnings({}, "input_incomplete"), 0);
  EXPECT_EQ(warnings({.has_tables = false}, "no PAT and PMT"), 1);
  EXPECT_EQ(warnings({.has_headers = false}, "without an SPS"), 1);
}

TEST(FrozenSource, AnEncoderThatStalledWithItKeepsItsFramesTimes) {
  TestStream stream;
  TestFramer test;
  test.framer.set_slack(800ms);
  const LocalTime start = test.now;
  test.play(stream.frames(60));
  test.now += 150ms;
  test.framer.advance(test.now);
  test.send(joined(stream.frames(9)));
  test.finish();
  for (size_t at = 60; at < 69; ++at)
    EXPECT_NEAR(to_ms(test.cuts.at(at).capture - start), at * 1000.0 / 60, 0.01) << at;
}

TEST(Framer, TheFirstFrameIsStampedWithItsFirstDatagram) {
  const Bytes frame = TestStream().next_frame();
  TestFramer test;
  const LocalTime start = test.now;
  for (size_t at = 0; at < frame.size(); at += kPacketBytes) {
    test.send(ByteView(frame).subspan(at, kPacketBytes));
    test.wait_until(test.now + 5ms);
  }
  test.finish();
  EXPECT_EQ(test.cuts.at(0).capture, start);
}

TEST_P(OrdinaryStream, GivesTheSameFramesForAnyDatagramSize) {
  TestFramer usual;
  usual.send(joined(frames_));
  for (const size_t size : {1, 187, 188, 1264, 1472, 65'000}) {
    TestFramer test;
    test.send(joined(frames_), size);
    EXPECT_TRUE(test.bytes() == usual.bytes()) << size;
  }
}

TEST_P(OrdinaryStream, IsCutTheSameWhereverItIsJoined) {
  const Bytes stream = joined(frames_);
  Random random(7);
  for (int attempt = 0; attempt < 20; ++attempt) {
    TestFramer test;
    test.framer.handle_restart(test.now);
    const size_t start = random.below(stream.size() / 2);
    test.send(ByteView(stream).subspan(start));
    test.finish();
    const std::vector<Bytes> cut = test.bytes();
    EXPECT_GT(joined(cut).size() + kPacketBytes, stream.size() - start);
    EXPECT_TRUE(std::equal(frames_.end() - 45, frames_.end(), cut.end() - 45)) << start;
    // Only what comes before the first picture.
    for (const size_t at : test.having(kDamaged)) {
      EXPECT_TRUE(at == 0 || test.cuts[at - 1].traits.damaged) << start;
      EXPECT_EQ(std::ranges::count(frames_, cut[at]), 0) << start;
    }
    EXPECT_THAT(test.having(kDiscontinuity), IsEmpty()) << start;
  }
}

TEST(Framer, FindsTheVideoOfAStreamWithoutTables) {
  const std::vector<Bytes> frames = TestStream({.has_tables = false}).frames(20);
  TestFramer test;
  test.play(frames);
  test.finish();
  EXPECT_TRUE(test.bytes() == frames);
}

TEST(Framer, CutsAudioByItsPcrTheSameWhereverItJoined) {
  const std::vector<Bytes> frames = TestStream({.video_pid = kNullPid}).frames(240);
  TestFramer early;
  early.play(frames);
  EXPECT_EQ(early.framer.status(early.now).format, "no video: cut every 20 ms");
  early.finish();
  TestFramer late;
  late.play({frames.begin() + 77, frames.end()}, 500);
  late.finish();

  const std::vector<Bytes> all = early.bytes();
  const std::vector<Bytes> some = late.bytes();
  EXPECT_TRUE(joined(all) == joined(frames));
  EXPECT_NEAR(static_cast<double>(all.size()), 200, 2);
  EXPECT_TRUE(std::equal(some.begin() + 3, some.end(), all.end() - std::ssize(some) + 3));
  EXPECT_EQ(early.having(kKeyframe).size(), all.size());
}

TEST(Framer, GoesOnByTimeWhileTheVideoAloneIsSilent) {
  TestStream stream({.pcr_pid = 0x101});
  TestFramer test;
  test.play(stream.frames(30));
  stream.shape.video_pid = kNullPid;
  stream.shape.has_tables = false;
  test.play(stream.frames(120));
  EXPECT_LT(test.framer.status(test.now).budget_eaten, 400ms);
  EXPECT_GT(test.cuts.size(), 30 + 80);
  EXPECT_THAT(test.having(kDamaged), IsEmpty());
}

TEST(Framer, FollowsAPmtThatChangesUnderTheSameVersion) {
  TestStream stream;
  TestFramer test;
  test.play(stream.frames(60));
  stream.shape = {.video_type = 0x24, .video_pid = 0x200, .pcr_pid = 0x200};
  const std::vector<Bytes> after = stream.frames(60);
  test.play(after);
  EXPECT_EQ(test.framer.status(test.now).format, "HEVC on PID 512");
  test.finish();
  const std::vector<Bytes> cut = test.bytes();
  EXPECT_TRUE(std::equal(after.begin() + 1, after.end(), cut.end() - 59));
  EXPECT_THAT(test.having(kDiscontinuity), ElementsAre(60));
  EXPECT_THAT(test.having(kDamaged), IsEmpty());
}

TEST(Framer, TakesLongerPacketsAndSaysSo) {
  const std::vector<Bytes> frames = TestStream().frames(10);
  for (const size_t stride : {192, 204}) {
    Bytes stream;
    for_each_packet(joined(frames), [&](const Packet& packet) {
      if (stride == 192) stream.resize(stream.size() + 4);
      stream.insert(stream.end(), packet.bytes().begin(), packet.bytes().end());
      if (stride == 204) stream.resize(stream.size() + 16);
    });
    TestFramer test;
    test.send(stream, 1000);
    test.finish();
    EXPECT_TRUE(test.bytes() == frames);
    EXPECT_THAT(test.framer.status(test.now).format, HasSubstr(std::to_string(stride)));
  }
}

TEST(Framer, EndsAFrameThatFillsItsLastDatagramWithinTheSlack) {
  for (const Duration slack : {250ms, 400ms, 5000ms}) {
    TestFramer test;
    test.framer.handle_restart(test.now, {.slack = slack});
    const std::vector<Bytes> frames = TestStream().frames(10);
    ASSERT_EQ(frames.back().size() % kRtpPayloadBytes, 0);
    test.play(frames);
    test.wait_until(test.now + std::min<Duration>(slack, 700ms));
    EXPECT_EQ(test.cuts.size(), 10);
  }
}

TEST(Framer, EndsTheLastFrameSoonAfterTheInputStops) {
  TestFramer test;
  test.play(TestStream().frames(11));
  test.wait_until(test.now + 250ms);
  EXPECT_EQ(test.cuts.size(), 11);
  EXPECT_TRUE(test.framer.status(test.now).receiving);
  test.finish();
  EXPECT_FALSE(test.framer.status(test.now).receiving);
  EXPECT_EQ(test.events.count("input_stopped"), 1);
  EXPECT_EQ(test.framer.next_wake(), kNever);
}

TEST(Framer, ItsOwnFreezeIsNoStopOfTheInputUnlessNothingHasWaited) {
  TestFramer test;
  TestStream stream;
  const auto freeze = [&] {
    test.play(stream.frames(10));
    test.now += 6s;
    test.framer.advance(test.now);
    EXPECT_TRUE(test.framer.status(test.now).receiving);
  };
  freeze();
  freeze();
  EXPECT_EQ(test.events.count("input_stopped"), 0);
  test.wait_until(test.now + 250ms);
  EXPECT_EQ(test.events.count("input_stopped"), 1);
}

TEST(Framer, AnEncodersHiccupAfterAPictureDoesNotSplitOffItsAudio) {
  const std::vector<Bytes> frames = TestStream().frames(12);
  TestFramer test;
  test.play({frames.begin(), frames.begin() + 10});
  const size_t audio_at = frames[10].size() - (3 * kPacketBytes);
  test.send(ByteView(frames[10]).first(audio_at));
  test.wait_until(test.now + 200ms);
  test.send(ByteView(frames[10]).subspan(audio_at));
  test.send(frames[11]);
  test.finish();
  EXPECT_TRUE(test.bytes() == frames);
}

TEST(Framer, AFreezeInMidFrameDoesNotSplitIt) {
  const std::vector<Bytes> frames = TestStream().frames(2);
  TestFramer test;
  test.send(ByteView(frames[0]).first(1316));
  test.now += 700ms;
  test.framer.advance(test.now);
  test.framer.handle_bytes(test.now, test.now - 700ms, ByteView(frames[0]).subspan(1316));
  test.send(frames[1]);
  test.finish();
  EXPECT_TRUE(test.bytes() == frames);
}

TEST(Framer, NamesWhatIsNotATransportStream) {
  using namespace std::string_view_literals;
  const std::map<std::string_view, std::string> formats{{"\0\0\0\x20"
                                                         "ftypisom"sv,
                                                         "MP4"},
                                                        {"\x1a\x45\xdf\xa3", "Matroska"},
                                                        {"FLV\1", "FLV"},
                                                        {"\0\0\0\1\x67"sv, "raw H.264"},
                                                        {"\x80\x60\1\1", "RTP"},
                                                        {"\xfe\xfe", "unknown"}};
  Random random(1);
  for (const auto& [start, name] : formats) {
    Bytes junk(start.begin(), start.end());
    while (junk.size() < 20'000) junk.push_back(random.next());
    TestFramer test;
    test.play(std::vector(120, junk));
    EXPECT_THAT(test.events.lines(), ElementsAre(HasSubstr("it looks like " + name)));
    EXPECT_THAT(test.cuts, IsEmpty());
  }
}

TEST(Framer, CarriesTwoMegabyteKeyframesAt120Mbps) {
  const std::vector<Bytes> frames =
      TestStream({.picture_bytes = 250'000, .keyframe_bytes = 2'600'000, .keyframe_every = 60})
          .frames(200);
  TestFramer test;
  test.play(frames);
  test.finish();
  EXPECT_TRUE(test.bytes() == frames);
  EXPECT_THAT(test.having(kDamaged), IsEmpty());
}

TEST(Framer, RefusesAFrameAboveTheLimitAndGoesOn) {
  const std::vector<Bytes> frames = TestStream({.keyframe_bytes = 12'000'000}).frames(3);
  TestFramer test;
  test.play(frames);
  test.finish();
  EXPECT_THAT(test.having(kDamaged), ElementsAre(0));
  EXPECT_LE(test.cuts[0].bytes.size(), kMaxFrameBytes);
  EXPECT_TRUE(test.cuts[1].bytes == frames[1]);
  EXPECT_THAT(test.events.lines(), Contains(HasSubstr("above the limit of 8 MiB")));
}

TEST(Framer, RefusesARateAboveTheLimit) {
  TestStream stream({.picture_bytes = 2'000'000});
  TestFramer test;
  test.play(stream.frames(40));
  EXPECT_THAT(test.events.lines(), Contains(HasSubstr("above the limit of 200 Mbps")));
  EXPECT_LT(test.cuts.back().bytes.size(), 1000);
  stream.shape.picture_bytes = 6000;
  test.play(stream.frames(60));
  EXPECT_FALSE(test.cuts.back().traits.damaged);
}

TEST(Framer, KeepsItsPromisesOnAnyCorruption) {
  const Bytes clean = joined(TestStream({.several_programs = true}).frames(40));
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    Bytes stream = clean;
    for (auto left = random.below(3000); left > 0; --left) {
      const size_t packet = random.below(stream.size() / kPacketBytes) * kPacketBytes;
      stream[packet + random.below(24)] = random.next();
    }
    TestFramer test;
    for (ByteView rest = stream; !rest.empty();) {
      const ByteView piece = rest.first(std::min(rest.size(), 1 + random.below(3000)));
      test.send(piece);
      test.wait_until(test.now + from_ms(random.exponential(30)));
      rest = rest.subspan(piece.size());
    }
    test.finish();
    LocalTime last = kLongAgo;
    for (const FrameCollector::Cut& cut : test.cuts) {
      ASSERT_GT(cut.capture, last) << seed;
      last = cut.capture;
      ASSERT_FALSE(cut.bytes.empty()) << seed;
      ASSERT_EQ(cut.bytes.size() % kPacketBytes, 0) << seed;
    }
  }
}

TEST(Framer, NothingIsCountedAcrossACut) {
  const std::vector<Bytes> frames = TestStream().frames(90);
  TestFramer test;
  test.play({frames.begin(), frames.begin() + 40});
  test.wait_until(test.now + 333ms);
  test.framer.handle_restart(test.now, {.under_way = true, .is_cut = true});
  test.play({frames.begin() + 60, frames.end()});
  test.finish();
  EXPECT_THAT(test.having(&FrameTraits::follows_hole), testing::ElementsAre(40));
  EXPECT_FALSE(test.cuts.at(40).follows_loss);
}

Bytes tables_in(ByteView frame) {
  Bytes tables;
  for_each_packet(frame, [&](const Packet& packet) {
    if (packet.pid() == kPatPid || packet.pid() == TestStream::kPmtPid)
      std::ranges::copy(packet.bytes(), std::back_inserter(tables));
  });
  return tables;
}

TEST(Framer, ARestartWithStampsJustAheadIsNoLoss) {
  TestFramer test;
  test.play(TestStream().frames(50));
  test.wait_until(test.now + 2s);
  const std::vector<Bytes> run = TestStream({.first_dts = 12 * kTicksPerSecond}).frames(30);
  test.send(tables_in(run[0]));
  test.play(run);
  EXPECT_THAT(test.having(&FrameTraits::damaged), testing::IsEmpty());
  EXPECT_THAT(test.having(&FrameTraits::discontinuity), testing::ElementsAre(51));
  EXPECT_FALSE(test.cuts.at(51).follows_loss);
}

TEST(Framer, ARestartedEncodersTablesOpenAFrameAtTheirArrival) {
  for (const Pid video : {Pid{0x100}, kNullPid}) {
    for (const Duration pause : {100ms, 330ms}) {
      const TestStreamShape shape{.video_pid = video, .pcr_pid = TestStream::kAudioPid};
      TestFramer test;
      test.play(TestStream(shape).frames(50));
      test.wait_until(test.now + pause);
      const LocalTime restarted = test.now;
      const std::vector<Bytes> run = TestStream(shape).frames(30);
      const Bytes tables = tables_in(run[0]);
      test.send(tables);
      test.play(run);
      const auto opening = std::ranges::find_if(test.cuts, [&](const FrameCollector::Cut& cut) {
        return text_of(cut.bytes).starts_with(text_of(tables));
      });
      ASSERT_NE(opening, test.cuts.end()) << video << " " << to_ms(pause);
      EXPECT_EQ(opening->capture, restarted);
    }
  }
}

}  // namespace
}  // namespace lockstep::ts
