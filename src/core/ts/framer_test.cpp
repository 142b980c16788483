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

TEST(FrozenSource, ABacklogKeepsTheTimesAtWhichItCame) {
  TestStream stream;
  TestFramer test;
  const LocalTime start = test.now;
  test.play(stream.frames(60));
  test.now += 3s;
  test.framer.handle_bytes(test.now, test.now, joined(stream.frames(180)), 3s);
  test.play(stream.frames(60));
  test.finish();
  ASSERT_EQ(test.cuts.size(), 300);
  for (size_t at = 0; at < test.cuts.size(); ++at) {
    EXPECT_NEAR(to_ms(test.cuts[at].capture - start), at * 1000.0 / 60, 1) << at;
  }
}

TEST(FrozenSource, ABacklogThatOpensInMidFrameKeepsThemToo) {
  const std::vector<Bytes> frames = TestStream().frames(240);
  const size_t audio_bytes = 3 * kPacketBytes;
  for (const bool is_read_at_once : {true, false}) {
    TestFramer test;
    const LocalTime start = test.now;
    test.play({frames.begin(), frames.begin() + 58});
    test.send(ByteView(frames[58]).first(frames[58].size() - audio_bytes));
    test.now += 3100ms;
    if (!is_read_at_once) test.wait_until(test.now + 20ms);
    const Bytes backlog = joined({frames.begin() + 59, frames.end()});
    test.framer.handle_bytes(test.now, test.now, ByteView(frames[58]).last(audio_bytes), 3120ms);
    test.framer.handle_bytes(test.now, test.now, backlog, 3120ms);
    test.finish();
    ASSERT_EQ(test.cuts.size(), is_read_at_once ? 240 : 241);
    EXPECT_NEAR(to_ms(test.cuts.end()[-140].capture - start), 100 * 1000.0 / 60, 1);
  }
}

TEST(FrozenSource, ADoubtThatNoFreezeExplainsAddsNothingToTheSmoothing) {
  TestStream stream;
  TestFramer test;
  test.play(stream.frames(60));
  test.wait_until(test.now + 200ms);
  const LocalTime sent = test.now;
  test.framer.handle_bytes(sent, sent, stream.next_frame(), 20ms);
  test.finish();
  EXPECT_GE(test.cuts.back().capture, sent - 50ms);
}

TEST(FrozenSource, WithKernelStampsALateEncoderIsNotTakenForABacklog) {
  TestStream stream;
  TestFramer test;
  test.play(stream.frames(60));
  test.now += 500ms;
  test.framer.handle_bytes(test.now, test.now - 450ms, stream.next_frame());
  const LocalTime sent = test.now;
  test.play(stream.frames(1));
  test.finish();
  EXPECT_GE(test.cuts.back().capture, sent - 50ms);
}

TEST(FrozenSource, AnEncoderThatStalledWithItIsLateAndNoBacklog) {
  TestStream stream;
  TestFramer test;
  test.play(stream.frames(60));
  test.now += 150ms;
  test.framer.advance(test.now);
  const LocalTime sent = test.now;
  test.send(joined(stream.frames(9)));
  test.finish();
  for (size_t at = 60; at < 69; ++at) EXPECT_GE(test.cuts.at(at).capture, sent - 50ms) << at;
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
    EXPECT_THAT(test.having(kDamaged), IsEmpty()) << start;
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

TEST(Framer, EndsTheLastFrameSoonAfterTheInputStops) {
  TestFramer test;
  test.play(TestStream().frames(10));
  test.wait_until(test.now + 250ms);
  EXPECT_EQ(test.cuts.size(), 10);
  EXPECT_TRUE(test.framer.status(test.now).receiving);
  test.finish();
  EXPECT_FALSE(test.framer.status(test.now).receiving);
  EXPECT_EQ(test.events.count("input_stopped"), 1);
  EXPECT_EQ(test.framer.next_wake(), kNever);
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
    for (const FrameRecord::Cut& cut : test.cuts) {
      ASSERT_GT(cut.capture, last) << seed;
      last = cut.capture;
      ASSERT_FALSE(cut.bytes.empty()) << seed;
      ASSERT_EQ(cut.bytes.size() % kPacketBytes, 0) << seed;
    }
  }
}

}  // namespace
}  // namespace lockstep::ts
