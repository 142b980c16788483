#include <gmock/gmock.h>

#include <sstream>

#include "core/base/codec.h"
#include "core/base/utc_text.h"
#include "core/hls/description.h"
#include "core/hls/packager.h"
#include "core/hls/test_source.h"
#include "core/selection/test_multiplex.h"

namespace lockstep {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

constexpr ts::Pid kCuePid = 0x1f4;
constexpr std::uint64_t kStampWrap = std::uint64_t{1} << 33U;

void put(Bytes& out, std::uint64_t value, unsigned size) {
  while (size-- > 0) out.push_back(value >> (8 * size));
}

Bytes cue_section(std::uint8_t type, const Bytes& command, const Bytes& descriptors = {}) {
  Bytes section{0xfc, 0x30, static_cast<std::uint8_t>(17 + command.size() + descriptors.size())};
  section.resize(10);
  put(section, 0xfff000U | command.size(), 3);
  section.push_back(type);
  Writer(section).raw(command);
  put(section, descriptors.size(), 2);
  Writer(section).raw(descriptors);
  return TestSource::with_crc(section);
}

Bytes splice_out(std::uint32_t event, std::uint64_t pts, std::uint64_t seconds) {
  Bytes command;
  put(command, (std::uint64_t{event} << 16U) | 0x7fefU, 6);
  for (const std::uint64_t stamp : {pts % kStampWrap, seconds * 90'000})
    put(command, (std::uint64_t{0xfe} << 32U) | stamp, 5);
  put(command, 0, 4);
  return cue_section(5, command);
}

/// A time_signal that is meant at once.
Bytes segmentation(std::uint8_t type) {
  return cue_section(6, {0x7f},
                     {2, 15, 'C', 'U', 'E', 'I', 0, 0, 0, 9, 0x7f, 0xbf, 0, 0, type, 0, 0});
}

/// 50 pictures a second, whose stamps wrap after three, with a track of cues.
class CuedSource {
 public:
  CuedSource() {
    pictures_.fps = 50;
    pictures_.keyframe_every = 50;
    pictures_.repeats_tables = false;
    pictures_.next();
    Bytes tables;
    unsigned counter = 0;
    ts::append_section(tables, 0, counter,
                       TestSource::with_crc({0, 0xb0, 13, 0, 1, 0xc1, 0, 0, 0, 1, 0xf0, 0}));
    ts::append_section(
        tables, TestSource::kPmtPid, counter,
        TestSource::with_crc({2, 0xb0, 23,   0, 1,    0xc1, 0,    0,    0xe1, 0,    0xf0,
                              0, 0x1b, 0xe1, 0, 0xf0, 0,    0x86, 0xe1, 0xf4, 0xf0, 0}));
    signer_.sign(tables, {.span = 1ms});
  }

  /// `cue` makes a section from the picture's PTS.
  Frame next(const std::function<Bytes(std::uint64_t)>& cue = {}) {
    Frame picture = pictures_.next();
    const ts::Ticks pts = ts::pes_start(ts::Packet(picture.bytes)).value().pts.value();
    if (cue) ts::append_section(picture.bytes, kCuePid, counter_, cue(pts / 300));
    return signer_.sign(picture.bytes, picture.traits);
  }

 private:
  TestSource pictures_;
  TestSource signer_;
  unsigned counter_ = 0;
};

void play(CuedSource& source, Packager& edge, int frames) {
  while (frames-- > 0) edge.add(source.next());
}

TEST(Cues, ABreakIsListedAtItsDateUntilItsEndHasLeftThePlaylist) {
  CuedSource source;
  Packager edge;
  play(source, edge, 110);
  const Frame cued =
      source.next([](std::uint64_t pts) { return splice_out(7, pts + 180'000, 10); });
  edge.add(cued);
  EXPECT_THAT(edge.playlist().render(), Not(HasSubstr("DATERANGE"))) << "before its part";
  const std::string tag = "START-DATE=\"" + utc_text(cued.capture_utc + 2s) +
                          "\",PLANNED-DURATION=10.000,SCTE35-OUT=0xFC3025";
  play(source, edge, 10);
  for (int second = 0; second < 17; ++second) {
    play(source, edge, 50);
    EXPECT_THAT(edge.playlist().render(), HasSubstr(tag)) << second;
    const std::string ordinary = edge.playlist().render(Playlist::Latency::kOrdinary);
    EXPECT_THAT(ordinary,
                testing::AllOf(HasSubstr(tag), Not(HasSubstr("PART")), testing::EndsWith(".ts\n")));
  }
  play(source, edge, 250);
  EXPECT_THAT(edge.playlist().render(), Not(HasSubstr("DATERANGE")));
}

TEST(Cues, SignalsGoByTheirSegmentationAndHeartbeatsAreLeftOut) {
  CuedSource source;
  Packager edge;
  play(source, edge, 100);
  for (const Bytes& section : {segmentation(0x34), segmentation(0x34), segmentation(0x35),
                               segmentation(0x10), cue_section(0, {}), cue_section(5, {0, 0})})
    edge.add(source.next([&](std::uint64_t /*pts*/) { return section; }));
  std::vector<std::string> kinds;
  for (const DateRange& cue : edge.playlist().segments.back().cues)
    kinds.push_back(cue.tag.substr(cue.tag.find("SCTE35-") + 7, 3));
  EXPECT_THAT(kinds, ElementsAre("OUT", "IN=", "CMD"));
}

/// By ID: the tag, and the date of the segment that it stands in.
using Listed = std::map<std::string, std::string>;

void note_cues(const Playlist& playlist, Listed& listed) {
  if (!playlist.ready()) return;
  std::istringstream lines(playlist.render());
  std::string date;
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("#EXT-X-PROGRAM-DATE-TIME")) date = line;
    if (!line.starts_with("#EXT-X-DATERANGE") || date.empty()) continue;
    EXPECT_EQ(listed.try_emplace(line.substr(0, line.find(',')), line + date).first->second,
              line + date);
  }
}

void compare_edges(std::uint64_t seed) {
  Random random(seed);
  CuedSource source;
  std::array<Packager, 2> edges;
  std::array<Listed, 2> listed;
  size_t sent = 0;
  for (int count = 0; count < 1000; ++count) {
    const bool has_cue = count < 900 && random.chance(0.03);
    const auto cue = [&](std::uint64_t pts) {
      return splice_out(++sent, pts + random.below(500'000), random.below(20));
    };
    const Frame frame = has_cue ? source.next(cue) : source.next();
    if (random.chance(0.002)) edges[1] = {};
    for (size_t index = 0; index < 2; ++index) {
      const bool misses = index == 1 && random.chance(frame.traits.keyframe ? 0.2 : 0.01);
      if (!misses && edges.at(index).add(frame).playlist_changed)
        note_cues(edges.at(index).playlist(), listed.at(index));
    }
  }
  EXPECT_EQ(listed[0].size(), sent);
  EXPECT_GT(listed[1].size(), sent / 2);
  EXPECT_TRUE(std::ranges::includes(listed[0], listed[1]));
}

TEST(Cues, AnEdgeThatStartsLateOrMissesFramesListsTheSameOnTheSameSegments) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    compare_edges(seed);
  }
}

TEST(SoundTracks, EachHasANameAndPartsOfItsOwn) {
  TestMultiplex feed;
  feed.services[0].tracks.push_back({0x105, 0x0f, "fra"});
  feed.services[0].tracks.push_back({0x106, 0x81, "deu"});
  const Frame frame = feed.next();
  Describer describer;
  describer.add(frame);
  const std::vector<SoundTrack>& tracks = describer.sound_tracks();
  std::vector<std::string> names(tracks.size());
  std::ranges::transform(tracks, names.begin(), &SoundTrack::name);
  ASSERT_THAT(names, ElementsAre("eng", "fra", "spa", "fra-2"));

  Bytes part = frame.bytes;
  for (int count = 0; count < 10; ++count) Writer(part).raw(feed.next().bytes);
  const Bytes alone = SoundCutter().cut(part, tracks[1]);
  ts::Tables tables;
  ts::for_each_packet(alone, [&](const ts::Packet& packet) { tables.add(packet); });
  ASSERT_EQ(tables.programs().size(), 1);
  EXPECT_THAT(tables.programs()[0].streams, ElementsAre(ts::Stream{0x102, 0x0f}));
  EXPECT_THAT(std::string(text_of(alone)), HasSubstr("<1 15 fre>"));
  EXPECT_THAT(std::string(text_of(alone)), Not(HasSubstr("spa>")));
}

TEST(SoundTracks, NoneHasAnotherLanguageThatTakesItsPidInsideASegment) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    TestMultiplex feed(seed);
    Describer describer;
    SoundCutter cutter;
    Random random(seed);
    std::string heard;
    for (int count = 0; count < 10 * TestMultiplex::kGroup; ++count) {
      std::vector<TestMultiplex::Track>& tracks = feed.services[0].tracks;
      if (random.chance(0.05)) std::swap(tracks[2].pid, tracks[3].pid);
      const Frame frame = feed.next();
      describer.add(frame);
      // The packager puts a keyframe's opening in front of its segment.
      Bytes part = frame.opening;
      Writer(part).raw(frame.bytes);
      heard += text_of(cutter.cut(part, describer.sound_tracks().at(1)));
    }
    EXPECT_THAT(heard, HasSubstr("fre>")) << seed;
    EXPECT_THAT(heard, Not(HasSubstr("spa>"))) << seed;
  }
}

}  // namespace
}  // namespace lockstep
