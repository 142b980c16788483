#include "core/hls/packager.h"

#include <gmock/gmock.h>

#include <map>
#include <ranges>
#include <regex>
#include <set>

#include "core/hls/test_reader.h"
#include "core/hls/test_source.h"

namespace lockstep {
namespace {

using testing::HasSubstr;
using Reload = Playlist::Reload;

/// Keeps all that an edge ever served, and checks each playlist against the one before it.
class Edge {
 public:
  void add(const Frame& frame) {
    Packager::Step step = packager.add(frame);
    for (const auto& part : step.parts) {
      EXPECT_TRUE(parts.emplace(part.name.to_string(), part.bytes).second);
    }
    if (!step.playlist_changed || !packager.playlist().ready()) return;
    const ReadPlaylist next(text());
    if (listed) expect_continues(*listed, next);
    targets.insert(next.target);
    for (const auto& segment : next.segments) {
      for (const auto& part : segment.parts) EXPECT_EQ(parts.contains(part.uri), !part.gap);
      if (!segment.uri.empty()) segments.try_emplace(segment.number, segment);
    }
    listed = next;
  }

  void play(TestSource& source, int frames) {
    for (int i = 0; i < frames; ++i) add(source.next());
  }

  [[nodiscard]] std::string text() const { return packager.playlist().render(); }
  /// With "T" for every tag.
  [[nodiscard]] std::string untagged() const {
    return std::regex_replace(text(), std::regex("([\"\n])\\d+-"), "$1T-");
  }

  Packager packager;
  std::optional<ReadPlaylist> listed;
  std::set<int> targets;
  std::map<std::string, Bytes> parts;
  std::map<std::uint64_t, ReadPlaylist::Segment> segments;

 private:
  static void expect_continues(const ReadPlaylist& before, const ReadPlaylist& after) {
    EXPECT_GE(after.target, before.target);
    EXPECT_GE(after.segments.front().number, before.segments.front().number);
    EXPECT_GE(after.segments.back().number, before.segments.back().number);
    for (const auto& old : before.segments) {
      const auto* same = after.find(old.number);
      if (same == nullptr) continue;
      EXPECT_EQ(std::tie(same->discontinuities, same->date),
                std::tie(old.discontinuities, old.date));
      EXPECT_TRUE(old.uri.empty() || std::tie(same->uri, same->seconds, same->gap) ==
                                         std::tie(old.uri, old.seconds, old.gap));
      EXPECT_TRUE(same->parts.empty() ||
                  std::ranges::mismatch(old.parts, same->parts).in1 == old.parts.end());
    }
  }
};

void expect_agree(const Edge& one, const Edge& other) {
  for (const auto& [name, bytes] : one.parts) {
    EXPECT_TRUE(!other.parts.contains(name) || other.parts.at(name) == bytes) << name;
  }
  for (const auto& [number, mine] : one.segments) {
    if (!other.segments.contains(number)) continue;
    const auto& theirs = other.segments.at(number);
    EXPECT_EQ(std::tie(mine.uri, mine.discontinuities),
              std::tie(theirs.uri, theirs.discontinuities));
    if (mine.gap || theirs.gap) continue;
    EXPECT_EQ(std::tie(mine.date, mine.seconds), std::tie(theirs.date, theirs.seconds));
  }
}

TEST(Packager, EveryKeyframeOpensASegmentIfGroupsAreVeryLong) {
  for (const int group : {721, 750, 774, 900, 1200, 1441, 3600}) {
    TestSource source;
    source.keyframe_every = group;
    Edge edge;
    edge.play(source, 1 + (4 * group) + 120);
    std::set<std::string> starts;
    for (const auto& [name, bytes] : edge.parts) {
      if (name.ends_with(".0.ts") && ts::Packet(ByteView(bytes).subspan(376)).random_access()) {
        starts.insert(name);
      }
    }
    EXPECT_EQ(starts.size(), 5) << group;
  }
}

TEST(Packager, WritesALowLatencyPlaylist) {
  TestSource source;
  Edge edge;
  edge.play(source, 1 + 60 + 13);
  EXPECT_EQ(edge.untagged(), R"(#EXTM3U
#EXT-X-VERSION:3
#EXT-X-TARGETDURATION:2
#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=0.630
#EXT-X-PART-INF:PART-TARGET=0.210
#EXT-X-MEDIA-SEQUENCE:0
#EXT-X-DISCONTINUITY-SEQUENCE:0
#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:00.001Z
#EXT-X-PART:DURATION=0.200,URI="T-0.0.ts",INDEPENDENT=YES
#EXT-X-PART:DURATION=0.200,URI="T-0.1.ts"
#EXT-X-PART:DURATION=0.200,URI="T-0.2.ts"
#EXT-X-PART:DURATION=0.200,URI="T-0.3.ts"
#EXT-X-PART:DURATION=0.200,URI="T-0.4.ts"
#EXTINF:1.000,
T-0.ts
#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:01.000Z
#EXT-X-PART:DURATION=0.200,URI="T-1.0.ts",INDEPENDENT=YES
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="T-1.1.ts"
)");
}

TEST(Packager, ASegmentIsTheLastTablesAndThenItsFramesUnchanged) {
  TestSource source;
  Edge edge;
  Bytes expected;
  for (int i = 0; i < 122 + 12; ++i) {
    const Frame frame = source.next();
    edge.add(frame);
    if (i == 60) expected.assign(frame.bytes.end() - (2 * 188), frame.bytes.end());
    if (i > 60 && i <= 120) expected.insert(expected.end(), frame.bytes.begin(), frame.bytes.end());
  }
  Bytes joined;
  for (const auto& part : edge.segments.at(1).parts) {
    joined.insert(joined.end(), edge.parts.at(part.uri).begin(), edge.parts.at(part.uri).end());
  }
  EXPECT_EQ(joined, expected);
}

TEST(Packager, SegmentsStartAtKeyframesForAnyRateAndGroupLength) {
  for (const double fps :
       {24 / 1.001, 24.0, 25.0, 30 / 1.001, 30.0, 48.0, 50.0, 60 / 1.001, 60.0}) {
    for (const std::uint64_t group : {1, 12, 25, 50, 60, 120, 250}) {
      SCOPED_TRACE(testing::Message() << fps << " fps, a keyframe every " << group);
      TestSource source;
      source.fps = fps;
      source.keyframe_every = group;
      Edge edge;
      edge.play(source, 800);
      ASSERT_GE(edge.segments.size(), 3);
      EXPECT_EQ(edge.targets.size(), 1);
      for (const auto& [number, segment] : edge.segments) {
        EXPECT_FALSE(segment.gap);
        EXPECT_TRUE(segment.parts.at(0).independent);
        EXPECT_NEAR(std::remainder(segment.seconds, group / fps), 0, 0.002);
      }
    }
  }
}

bool starts_at_keyframe(const std::pair<const std::uint64_t, ReadPlaylist::Segment>& entry) {
  return !entry.second.gap && entry.second.parts.at(0).independent;
}

TEST(Packager, ALongerGroupLaterRaisesTheTargetOnceAndIsNotCut) {
  TestSource source;
  Edge edge;
  edge.play(source, 121);
  source.keyframe_every = 300;
  edge.play(source, 1800);
  EXPECT_THAT(edge.targets, testing::ElementsAre(2, 8, 10));
  EXPECT_GE(edge.segments.size(), 7);
  EXPECT_TRUE(std::ranges::all_of(edge.segments, starts_at_keyframe));
}

TEST(Packager, SegmentsGrowShortAgainAfterASlateWithLongGroups) {
  TestSource source;
  source.keyframe_every = 300;
  Edge edge;
  edge.play(source, 1 + 900);
  source.keyframe_every = 60;
  edge.play(source, 90 * 60);
  EXPECT_EQ(edge.segments.rbegin()->second.seconds, 1);
  EXPECT_EQ(edge.targets.size(), 1);
  EXPECT_TRUE(std::ranges::all_of(edge.segments, starts_at_keyframe));
}

TEST(Packager, KeyframesAtChangesOfSceneLeaveTheTargetAloneAndSkipNoNumber) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    TestSource source;
    source.keyframe_every = 120;
    Edge edge;
    edge.play(source, 1 + 240);
    source.change_scene_now_and_then(seed);
    edge.play(source, 6000);
    EXPECT_THAT(edge.targets, testing::ElementsAre(4)) << seed;
    EXPECT_EQ(edge.segments.rbegin()->first + 1, edge.segments.size()) << seed;
    EXPECT_TRUE(std::ranges::all_of(edge.segments, starts_at_keyframe)) << seed;
  }
}

TEST(Packager, AFeedWithoutKeyframesIsStillServed) {
  TestSource source;
  Edge edge;
  for (int i = 0; i < 40 * 25; ++i) edge.add(source.sign(Bytes(188, 0x47), {.span = 40ms}));
  EXPECT_GT(edge.segments.size(), 25);
  EXPECT_THAT(edge.targets, testing::ElementsAre(2));
}

TEST(Packager, ListsAtLeastThreeTargetsAndNoMoreThanItNeeds) {
  TestSource source;
  Edge edge;
  edge.play(source, 1 + (30 * 60) + 1);
  EXPECT_EQ(edge.listed->segments.size(), 7);
  EXPECT_TRUE(edge.listed->segments[0].parts.empty());
  EXPECT_FALSE(edge.listed->segments[1].parts.empty());
}

TEST(Packager, AnEdgeThatStartsLateSoonHasTheSamePlaylistAtEveryFrame) {
  TestSource source;
  Edge first;
  Edge late;
  first.play(source, 95);
  for (int i = 0; i < 900; ++i) {
    const Frame frame = source.next();
    first.add(frame);
    late.add(frame);
    ASSERT_TRUE(i < 600 || first.text() == late.text());
  }
  expect_agree(first, late);
}

TEST(Packager, AMissedFrameCostsItsOwnPartAndNoOther) {
  for (int missed = 121; missed <= 180; ++missed) {
    TestSource source;
    Edge whole;
    Edge lacking;
    for (int i = 0; i < 260; ++i) {
      const Frame frame = source.next();
      whole.add(frame);
      if (i != missed) lacking.add(frame);
    }
    expect_agree(whole, lacking);
    EXPECT_EQ(lacking.parts.size() + 1, whole.parts.size());
    EXPECT_FALSE(lacking.parts.contains(source.name(2, (missed - 121) / 12)));
    EXPECT_TRUE(lacking.segments.at(2).gap);
    EXPECT_EQ(lacking.segments.at(2).date, whole.segments.at(2).date);
  }
}

TEST(Packager, AnEdgeThatMissedTheTablesServesWhatOthersDo) {
  TestSource source;
  source.repeats_tables = false;
  Edge first;
  Edge late;
  first.play(source, 100);
  for (int i = 0; i < 200; ++i) {
    const Frame frame = source.next();
    first.add(frame);
    late.add(frame);
  }
  expect_agree(first, late);
  EXPECT_EQ(ts::Packet(late.parts.at(source.name(2, 0))).pid(), ts::kPatPid);
}

TEST(Packager, AnEdgeThatMissedAChangeOfTablesDoesNotServeTheStaleOnes) {
  TestSource source;
  Edge whole;
  Edge lacking;
  for (int i = 0; i < 250; ++i) {
    if (i == 115) source.stream_type = 0x24;
    const Frame frame = source.next();
    whole.add(frame);
    // The only frame before the next keyframe with the new PMT.
    if (i != 120) lacking.add(frame);
  }
  EXPECT_TRUE(lacking.parts.at(source.name(2, 0)) == whole.parts.at(source.name(2, 0)));
  expect_agree(whole, lacking);
}

TEST(Packager, SlowAndStillPicturesAllReachViewersInPartsThatAddUp) {
  for (const std::uint64_t pause : {13, 29, 59, 80, 300}) {
    SCOPED_TRACE(pause);
    TestSource source;
    source.keyframe_every = 1'000'000;
    Edge edge;
    source.next();
    std::vector<Frame> sent;
    for (int i = 0; i < 400; ++i) {
      edge.add(sent.emplace_back(source.next()));
      if (i % 50 > 30) source.hold_still(pause);
    }
    edge.play(source, 30);
    std::string served;
    for (const auto& [name, bytes] : edge.parts) served += text_of(bytes);
    for (const Frame& frame : sent) ASSERT_TRUE(served.find(text_of(frame.bytes)) != served.npos);
  }
}

/// A piece of a constant-rate mux in which the picture stands still.
Bytes clock_packet(Milliseconds time) {
  const std::uint64_t base = time.count() * 90;
  Bytes packet{ts::kSyncByte, 0x01, 0x00, 0x20, 183, 0x10};
  for (const unsigned shift : {25U, 17U, 9U, 1U}) packet.push_back(base >> shift);
  packet.push_back(base << 7U);
  packet.push_back(0);
  packet.resize(ts::kPacketBytes, 0xff);
  return packet;
}

TEST(Packager, FramesWithoutAPictureAreTimedByThePcrAndBreakNothing) {
  TestSource source;
  Edge edge;
  edge.play(source, 1 + 121);
  for (Milliseconds time = 0ms; time <= 5s; time += 20ms) {
    edge.add(source.sign(clock_packet(time), {.span = 1ms}));
  }
  EXPECT_THAT(edge.text(), testing::Not(HasSubstr("#EXT-X-DISCONTINUITY\n")));
  EXPECT_EQ(edge.packager.playlist().duration(), 2s + 5s);
}

TEST(Packager, AnEncoderRestartIsADiscontinuityAndLosesNothing) {
  TestSource source;
  Edge edge;
  edge.play(source, 1 + 150);
  source.restart_encoder(1h);
  edge.play(source, 130);
  EXPECT_THAT(edge.untagged(), HasSubstr("#EXTINF:0.500,\nT-2.ts\n#EXT-X-DISCONTINUITY\n"));
  EXPECT_THAT(edge.text(), testing::Not(HasSubstr("GAP")));
  edge.play(source, 600);
  EXPECT_THAT(edge.text(), HasSubstr("#EXT-X-DISCONTINUITY-SEQUENCE:1\n"));
}

TEST(Packager, AJumpOfTheStampsInMidGroupCostsNoPictureFromBeforeIt) {
  for (const StreamTime jump : {30s, -3s}) {
    for (const int into_group : {1, 12, 31, 59}) {
      TestSource source;
      Edge edge;
      edge.play(source, 1 + 120 + into_group);
      source.move_time_base(jump);
      edge.play(source, 130);
      EXPECT_THAT(edge.untagged(), HasSubstr("T-2.ts\n#EXT-X-DISCONTINUITY\n")) << into_group;
      EXPECT_THAT(edge.text(), testing::Not(HasSubstr("GAP"))) << into_group;
    }
  }
}

TEST(Packager, AFrameMissedJustBeforeAJumpOfTheStampsStillSpoilsItsPart) {
  TestSource source;
  Edge edge;
  edge.play(source, 1 + 120 + 30);
  source.next();
  source.move_time_base(30s);
  edge.play(source, 130);
  EXPECT_TRUE(edge.segments.at(2).gap);
}

TEST(Packager, ALoopedSlateWithOneKeyframeIsServed) {
  TestSource source;
  source.keyframe_every = 250;
  Edge edge;
  for (int loop = 0; loop < 4; ++loop) {
    edge.play(source, 1 + 240);
    source.restart_encoder(0s);
  }
  ASSERT_TRUE(edge.listed);
  EXPECT_THAT(edge.text(), HasSubstr("#EXT-X-TARGETDURATION:4\n"));
}

TEST(Packager, AnEncoderThatRestartsInItsFirstGroupDoesNotSetTheTarget) {
  TestSource source;
  source.keyframe_every = 360;
  Edge edge;
  edge.play(source, 1 + 30);
  source.restart_encoder(1s);
  edge.play(source, 1 + 400);
  EXPECT_THAT(edge.text(), HasSubstr("#EXT-X-TARGETDURATION:12\n"));
  EXPECT_EQ(edge.targets.size(), 1);
}

TEST(Packager, AChangeOfTracksIsADiscontinuityAtTheNextKeyframeAndLosesNothing) {
  TestSource source;
  Edge edge;
  edge.play(source, 1 + 150);
  source.stream_type = 0x24;
  edge.play(source, 160 + 12);
  EXPECT_THAT(edge.untagged(), HasSubstr("#EXTINF:1.000,\nT-2.ts\n#EXT-X-DISCONTINUITY\n"));
  EXPECT_THAT(edge.text(), testing::Not(HasSubstr("GAP")));
  EXPECT_EQ(edge.segments.at(4).discontinuities, 1);
}

TEST(Packager, TheTablesOfARestartedEncoderMakeNoSegmentOfTheirOwn) {
  TestSource source;
  Edge edge;
  edge.play(source, 1 + 170);
  source.restart_encoder(1s);
  edge.play(source, 130);
  EXPECT_NEAR(edge.segments.at(2).seconds, 50 / 60.0, 0.001);
  EXPECT_EQ(edge.segments.at(3).seconds, 1);
}

TEST(Packager, APartIsNotServedWithoutPicturesThatAnotherLeadersNumbersHide) {
  for (int change = 121; change <= 145; ++change) {
    TestSource source;
    Edge whole;
    Edge changing;
    for (int i = 0; i < 260; ++i) {
      Frame frame = source.next();
      whole.add(frame);
      if (i >= change) {
        ++frame.epoch;
        frame.number -= 2;
      }
      if (i < change || i >= change + 2) changing.add(frame);
    }
    expect_agree(whole, changing);
    EXPECT_GE(changing.parts.size() + 2, whole.parts.size());
  }
}

TEST(Packager, ALeaderWhoseInputLostTheHeadOfAPartDoesNotServeIt) {
  for (int damaged = 125; damaged <= 145; ++damaged) {
    TestSource leader;
    TestSource lossy;
    Edge one;
    Edge other;
    one.play(leader, 260);
    other.play(lossy, damaged);
    other.add(lossy.sign(Bytes(ts::kPacketBytes), {.damaged = true}));
    lossy.hold_still(3);
    other.play(lossy, 20);
    for (const auto& [name, bytes] : other.parts) {
      EXPECT_EQ(bytes.size(), one.parts.at(name).size()) << damaged << " " << name;
    }
  }
}

TEST(Packager, ATakeoverWithOneEncoderChangesNothingAtAnyFrame) {
  for (const double fps : {24 / 1.001, 60 / 1.001}) {
    TestSource leader;
    leader.fps = fps;
    TestSource standbys = leader;
    Edge undisturbed;
    Edge edge;
    for (int i = 0; i < 400; ++i) {
      undisturbed.add(leader.next());
      const Frame frame = standbys.next();
      edge.add(frame);
      // Two pictures show how far apart they are, and so that none is missing after them.
      if (i > 1) standbys.hand_over();
    }
    EXPECT_EQ(edge.text(), undisturbed.text());
    EXPECT_TRUE(edge.parts == undisturbed.parts);
  }
}

TEST(Packager, AfterAnyOtherTakeoverThePlaylistGoesOnWithTheFirstPart) {
  TestSource source;
  Edge edge;
  edge.play(source, 170);
  edge.play(source, 31);
  const std::uint64_t last_number = edge.listed->segments.back().number;
  source.cut_in(300ms, 30);
  edge.play(source, 22 + 13);
  ASSERT_EQ(edge.listed->segments.size(), 2);
  EXPECT_TRUE(edge.listed->segments[0].gap);
  EXPECT_EQ(edge.listed->segments[0].discontinuities, 0);
  EXPECT_EQ(edge.listed->segments[1].discontinuities, 1);
  EXPECT_TRUE(edge.listed->segments[1].parts.at(0).independent);
  EXPECT_GT(edge.listed->segments[0].number, last_number);
  edge.play(source, 200);
  EXPECT_EQ(edge.listed->segments.back().discontinuities, 1);
}

TEST(Packager, AfterItsOwnOutageAnEdgeListsItsFirstWholeSegmentsWithoutParts) {
  TestSource source;
  Edge edge;
  edge.play(source, 1 + 150);
  for (int i = 0; i < 150; ++i) source.next();
  edge.play(source, 60 + 13);
  ASSERT_EQ(edge.listed->segments.size(), 2);
  EXPECT_EQ(edge.listed->segments[0].uri, source.name(5));
  EXPECT_TRUE(edge.listed->segments[0].parts.empty());
  EXPECT_EQ(edge.listed->segments[1].parts.size(), 1);
  edge.play(source, 120);
  EXPECT_TRUE(edge.listed->segments[1].parts.empty());
  EXPECT_EQ(edge.listed->segments[2].parts.size(), 5);
}

TEST(Packager, AfterAJumpInNumbersTheFirstWholeSegmentsAreListedWithoutPartsToo) {
  TestSource source;
  Edge edge;
  edge.play(source, 1 + 150);
  source.next();
  source.cut_in(100ms);
  edge.play(source, 23 + 180 + 13);
  ASSERT_EQ(edge.listed->segments.size(), 5);
  EXPECT_TRUE(edge.listed->segments[1].parts.empty());
  EXPECT_TRUE(edge.listed->segments[2].parts.empty());
  EXPECT_EQ(edge.listed->segments[3].parts.size(), 5);
}

TEST(Packager, TwoSourcesWithTwoEncodersNeverShareAName) {
  TestSource source;
  Edge edge;
  edge.play(source, 130);
  TestSource rival = source;
  rival.cut_in(100ms);
  Edge other;
  edge.play(source, 600);
  other.play(rival, 600);
  ASSERT_GT(other.parts.size(), 40);
  for (const auto& [name, bytes] : other.parts) EXPECT_FALSE(edge.parts.contains(name)) << name;
}

/// Expects that no name has two contents, and that each part of `other`'s has its number at `one`
/// too. Returns how many have another name there, since a loss hid the tables that go in front of
/// them.
size_t count_parts_set_apart(const Edge& one, const Edge& other) {
  const auto place = [](const std::string& name) { return name.substr(name.find('-')); };
  std::map<std::string, Bytes> by_place;
  for (const auto& [name, bytes] : one.parts) by_place[place(name)] = bytes;
  size_t apart = 0;
  for (const auto& [name, bytes] : other.parts) {
    if (one.parts.contains(name)) {
      EXPECT_TRUE(one.parts.at(name) == bytes) << name;
      continue;
    }
    ++apart;
    const auto after_tables = std::views::drop(2 * ts::kPacketBytes);
    EXPECT_TRUE(std::ranges::equal(by_place[place(name)] | after_tables, bytes | after_tables))
        << name;
  }
  return apart;
}

TEST(Packager, ASourceThatLosesInputOrRestartsNamesAllAsOneThatItCannotHear) {
  for (std::uint64_t seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    TestSource source;
    source.fps = seed % 2 == 0 ? 60 / 1.001 : 25;
    source.keyframe_every = 10 + random.below(110);
    Edge edge;
    edge.play(source, 300);
    if (seed % 3 == 0) source.change_scene_now_and_then(seed);
    TestSource rival = source;
    rival.hear(source);
    Edge other = edge;
    edge.play(source, 4000);
    for (int round = 0; round < 3; ++round) {
      other.play(rival, 300 + static_cast<int>(random.below(200)));
      const std::uint64_t lost = 1 + random.below(round == 0 ? 5 : 400);
      rival.lose(lost);
      if (round == 2) rival.restart(0s, random.below(10));
    }
    other.play(rival, 1000);
    EXPECT_LE(count_parts_set_apart(edge, other), 3);
    EXPECT_GT(other.parts.size(), 100);
    EXPECT_GT(other.segments.rbegin()->first, edge.segments.rbegin()->first / 2);
  }
}

TEST(Packager, AnEdgeThatHadWhatASourceLostFromTheOtherServesEveryPart) {
  for (int lost_at = 300; lost_at < 430; lost_at += 3) {
    for (const std::uint64_t lost : {1, 7, 50, 130}) {
      SCOPED_TRACE(testing::Message() << lost << " lost at " << lost_at);
      TestSource source;
      TestSource lossy;
      Edge whole;
      Edge mixed;
      for (std::uint64_t i = 0; i < 800; ++i) {
        const Frame frame = source.next();
        whole.add(frame);
        const bool is_lost = i - lost_at < lost;
        if (i == 100) lossy.hear(source);
        if (is_lost) lossy.lose(1);
        mixed.add(is_lost ? frame : lossy.next());
      }
      ASSERT_LE(count_parts_set_apart(whole, mixed), 1);
      ASSERT_EQ(mixed.parts.size(), whole.parts.size());
      ASSERT_EQ(mixed.untagged(), whole.untagged());
    }
  }
}

TEST(Packager, TwoLeadersWithTwoEncodersShareNoSequenceNumber) {
  TestSource source;
  Edge edge;
  edge.play(source, 130);
  TestSource rival = source;
  rival.cut_in(100ms);
  rival.restart_encoder(0s);
  Edge other;
  edge.play(source, 6000);
  other.play(rival, 6000);
  ASSERT_GT(other.segments.size(), 90);
  for (const auto& [number, segment] : other.segments) EXPECT_FALSE(edge.segments.contains(number));
}

TEST(Packager, TwoLeadersWhoseInputsBreakApartGiveNoNameTwoContents) {
  for (int unseen = 1; unseen < 130; ++unseen) {
    TestSource encoder;
    Edge edge;
    Edge other;
    TestSource rival;
    for (int i = 0; i < 500; ++i) {
      const Frame frame = encoder.next();
      edge.add(frame);
      if (i == 100) rival.hear(encoder);
      if (i >= 140 && i < 140 + unseen) continue;
      FrameTraits traits = frame.traits;
      traits.discontinuity |= i == 140 + unseen;
      other.add(rival.sign(frame.bytes, traits));
    }
    for (const auto& [name, bytes] : other.parts) {
      ASSERT_TRUE(!edge.parts.contains(name) || edge.parts.at(name) == bytes) << unseen;
    }
  }
}

TEST(Packager, ASegmentThatStartsWithAnIntraRefreshIsNotCalledIndependent) {
  TestSource source;
  Edge edge;
  for (int i = 0; i < 200; ++i) {
    Frame frame = source.next();
    frame.traits.intra_refresh = frame.traits.keyframe && i > 1;
    edge.add(frame);
  }
  EXPECT_TRUE(edge.segments.at(0).parts.at(0).independent);
  EXPECT_FALSE(edge.segments.at(1).parts.at(0).independent);
  EXPECT_EQ(edge.segments.at(1).seconds, 1);
}

TEST(Packager, ListsSixSegmentsHoweverLongTheyAre) {
  TestSource source;
  source.keyframe_every = 240;
  Edge edge;
  edge.play(source, 240 * 8);
  for (int i = 0; i < 300; ++i) {
    edge.play(source, 1);
    const auto whole = [](const auto& segment) { return !segment.uri.empty(); };
    ASSERT_EQ(std::ranges::count_if(edge.listed->segments, whole), 6);
  }
}

/// Two minutes of a feed in which the encoder and the source fail every few seconds.
std::vector<Frame> troubled_feed(Random& random) {
  TestSource source;
  source.fps = random.chance(0.5) ? 60 / 1.001 : 25;
  source.keyframe_every = 10 + random.below(60);
  std::vector<Frame> frames;
  while (frames.size() < 3000) {
    frames.push_back(source.next());
    if (frames.size() < 120 || !random.chance(0.004)) continue;
    const Duration silence = from_seconds(random.exponential(2));
    if (random.chance(0.5)) {
      source.stream_type ^= 1U;
      source.restart_encoder(silence);
    } else {
      size_t unheard = random.below(15);
      while (frames[frames.size() - 1 - unheard].epoch != frames.back().epoch) --unheard;
      if (random.chance(0.5)) {
        source.restart(silence, unheard);
      } else {
        source.cut_in(silence, unheard);
      }
    }
  }
  return frames;
}

TEST(Packager, EdgesAgreeWhateverTheyMissAndWhateverFails) {
  size_t compared = 0;
  for (std::uint64_t seed = 0; seed < 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const std::vector<Frame> frames = troubled_feed(random);
    Edge whole;
    for (const Frame& frame : frames) whole.add(frame);
    for (const double loss : {0.002, 0.05}) {
      Edge edge;
      for (size_t i = random.below(500); i < frames.size(); ++i) {
        if (!random.chance(loss)) edge.add(frames[i]);
        if (random.chance(0.002)) i += random.below(300);
      }
      expect_agree(edge, whole);
      for (const auto& [name, bytes] : edge.parts) EXPECT_TRUE(whole.parts.contains(name)) << name;
      compared += edge.parts.size();
    }
  }
  EXPECT_GT(compared, 5000);
}

TEST(Packager, AnyMarksLeaveItBounded) {
  Random random(1);
  TestSource source;
  Packager packager;
  for (int i = 0; i < 20'000; ++i) {
    Frame frame = source.next();
    if (random.chance(0.2)) frame.marks.at(random.below(frame.marks.size())) = random.next();
    if (random.chance(0.01)) frame.marks.resize(random.below(30));
    if (packager.add(frame).playlist_changed && packager.playlist().ready()) {
      ASSERT_LT(packager.playlist().render().size(), 1'000'000);
    }
  }
}

TEST(Playlist, FollowsTheRulesOfBlockingReload) {
  TestSource source;
  Edge edge;
  edge.play(source, 1 + 180 + 1);
  const Playlist& playlist = edge.packager.playlist();
  EXPECT_EQ(playlist.reload(0, 3), Reload::kReady);
  EXPECT_EQ(playlist.reload(2, 4), Reload::kReady);
  EXPECT_EQ(playlist.reload(1, std::nullopt), Reload::kReady);
  EXPECT_EQ(playlist.reload(2, std::nullopt), Reload::kWait);
  EXPECT_EQ(playlist.reload(2, 5), Reload::kWait);
  EXPECT_EQ(playlist.reload(3, 0), Reload::kWait);
  EXPECT_EQ(playlist.reload(4, 0), Reload::kWait);
  EXPECT_EQ(playlist.reload(5, 0), Reload::kTooFarAhead);
  edge.play(source, 12);
  EXPECT_EQ(playlist.reload(2, 5), Reload::kReady);
  EXPECT_EQ(playlist.reload(2, std::nullopt), Reload::kReady);
  EXPECT_EQ(playlist.reload(3, 0), Reload::kReady);
  EXPECT_EQ(playlist.reload(3, 1), Reload::kWait);
  EXPECT_EQ(playlist.reload(3, std::nullopt), Reload::kWait);
  EXPECT_EQ(playlist.reload(3, 99), Reload::kTooFarAhead);
  EXPECT_EQ(playlist.reload(UINT64_MAX, UINT64_MAX), Reload::kTooFarAhead);
}

TEST(Playlist, ClosesASegmentOneUpdateAfterItsLastPart) {
  TestSource source;
  Edge edge;
  edge.play(source, 1 + 60 + 1);
  EXPECT_FALSE(edge.packager.playlist().ready());
  edge.play(source, 12);
  EXPECT_TRUE(edge.packager.playlist().ready());
  edge.play(source, 108);
  EXPECT_THAT(edge.untagged(), HasSubstr("URI=\"T-2.4.ts\"\n#EXT-X-PRELOAD-HINT"));
  edge.play(source, 12);
  EXPECT_THAT(edge.untagged(), HasSubstr("URI=\"T-2.4.ts\"\n#EXTINF:1.000,\nT-2.ts\n"));
}

TEST(MediaName, ReadsOnlyWhatItWrites) {
  EXPECT_EQ(MediaName::parse("7-12.ts"), (MediaName{SegmentTag{7}, 12}));
  EXPECT_EQ(MediaName::parse("7-12.0.ts"), (MediaName{SegmentTag{7}, 12, 0}));
  for (const char* text : {"", "ts", "7.ts", "7-.ts", "7-1.2.3.ts", "7-1.tsx", "-7-1.ts", "live.ts",
                           "7-99999999999999999999.ts", "4294967296-1.ts"}) {
    EXPECT_FALSE(MediaName::parse(text)) << text;
  }
}

}  // namespace
}  // namespace lockstep
