
#include <gtest/gtest.h>

#include "core/base/message.h"
#include "core/hls/packager.h"
#include "core/hls/test_source.h"
#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

TEST(Marker, AFollowerInTroubleNeverMovesASoundLeadersNumbers) {
  TestSource encoder;
  Marker alone;
  Marker leader;
  Marker follower(/*is_standby=*/true);
  const auto marked = [&](Marker& marker, Frame frame) {
    marker.add(frame);
    if (&marker != &follower) marker.commit(frame.number, 200e3);
    marker.mark(frame);
    return std::tuple(frame.first_datagram, frame.stamp, marks_of(frame).value().segment);
  };
  for (int index = 0; index < 600; ++index) {
    Frame frame = encoder.next();
    const auto right = marked(alone, frame);
    ASSERT_EQ(marked(leader, frame), right) << index;

    // The follower's host is starved. It loses input, hears nothing, and reads the rest late.
    if (index >= 200 && index < 260) continue;
    const bool is_late = index >= 260 && index < 300;
    if (is_late) frame.capture += 700ms;
    frame.traits.discontinuity |= index == 260;
    const auto followed = marked(follower, frame);
    if (index > 310) {
      ASSERT_EQ(followed, right) << index;
    }
    if (!is_late) follower.hear(leader.news(), true);
    leader.hear(follower.news(), true);
  }
}

TEST(Marker, ASourceWhoseInputLagsCountsOnUnbrokenWhenTheOtherFallsSilent) {
  TestSource encoder;
  Marker leader;
  Marker follower(/*is_standby=*/true);
  std::vector<Frame> frames;
  std::vector<Bytes> news;
  for (int index = 0; index < 300; ++index) {
    Frame& frame = frames.emplace_back(encoder.next());
    leader.add(frame);
    leader.commit(frame.number, 200e3);
    leader.mark(frame);
    news.push_back(leader.news());
  }
  for (size_t index = 0; index < frames.size(); ++index) {
    // The beacon is heard again after newer numbers, and both are ahead of the follower's input.
    if (index < 200 && index % 6 == 0) {
      for (const size_t ahead : {6, 9, 6}) follower.hear(news[index + ahead], true);
    }
    Frame frame = frames[index];
    follower.add(frame);
    if (index >= 200) follower.commit(frame.number, 200e3);
    follower.mark(frame);
    if (index > 20) {
      ASSERT_EQ(frame.first_datagram, frames[index].first_datagram) << index;
    }
  }
}

TEST(Marker, ASourceThatRestartsAtAnyPacketKeepsTheEncodersStampsAndSegments) {
  ts::TestStream stream({.picture_bytes = 1000, .keyframe_bytes = 3000});
  Marker first;
  std::vector<Frame> frames;
  Bytes last_news;
  for (FrameNumber number = 0; number < 500; ++number) {
    Frame& frame = frames.emplace_back(Frame{.number = number,
                                             .capture = FeedTime{stream.time()},
                                             .traits = {.keyframe = number % 30 == 0},
                                             .bytes = stream.next_frame()});
    first.add(frame);
    first.commit(number, 1e6);
    first.mark(frame);
    if (number == 200) last_news = first.news();
  }
  for (size_t cut = ts::kPacketBytes; cut < frames[400].bytes.size(); cut += ts::kPacketBytes) {
    Marker restarted;
    restarted.hear(last_news, false);
    Frame frame;
    for (size_t index = 400; index < frames.size(); ++index) {
      frame = frames[index];
      frame.capture += 3ms;
      frame.traits.damaged = index == 400;
      if (index == 400)
        frame.bytes = Bytes(frame.bytes.begin() + std::ptrdiff_t(cut), frame.bytes.end());
      restarted.add(frame);
    }
    restarted.commit(400, 1e6);
    restarted.mark(frame);
    ASSERT_EQ(frame.stamp, frames.back().stamp) << cut;
    ASSERT_EQ(marks_of(frame).value().segment, marks_of(frames.back()).value().segment) << cut;
  }
}

/// One encoder's frames as a sound leader numbers them, and a standby that is given them by hand.
struct TwoSources : testing::Test {
  static constexpr double kRate = 200e3;
  /// Half a second of the feed, for which a receiver that merges two legs remembers numbers.
  static constexpr DatagramNumber kMergeWindow = 30;

  TwoSources() {
    TestSource encoder;
    Marker leader;
    for (int index = 0; index < 600; ++index) {
      Frame& frame = frames.emplace_back(encoder.next());
      leader.add(frame);
      leader.commit(frame.number, kRate);
      leader.mark(frame);
      news.push_back(leader.news());
    }
    add(0, 200);
    standby.hear(news[199], true);
  }

  void add(size_t first, size_t end) {
    for (size_t index = first; index < end; ++index) standby.add(frames[index]);
  }
  [[nodiscard]] Frame standbys(size_t index) const {
    Frame frame = frames[index];
    standby.mark(frame);
    return frame;
  }

  std::vector<Frame> frames;
  std::vector<Bytes> news;
  Marker standby{/*is_standby=*/true};
};

TEST_F(TwoSources, TheFirstFrameAfterALossThatNobodyCouldMendIsFarAboveTheOthersCount) {
  add(203, 240);
  standby.commit(203, kRate);
  EXPECT_GT(standbys(203).first_datagram, frames[203].first_datagram + kMergeWindow);
  EXPECT_EQ(standbys(239).first_datagram, standbys(203).first_datagram + 36);
  EXPECT_EQ(standbys(203).stamp, frames[203].stamp);
}

TEST_F(TwoSources, ALossInASplitIsCountedAboveASourceWhoseInputIsAhead) {
  for (size_t lead = 30; lead <= 240; lead += 15) {
    Marker lagging;
    const auto signs = [&](size_t index) {
      Frame frame = frames[index];
      lagging.add(frame);
      lagging.commit(index, kRate);
      lagging.mark(frame);
      return frame.first_datagram;
    };
    for (size_t index = 0; index < 350; ++index) {
      ASSERT_EQ(signs(index), frames[index].first_datagram) << lead;
      if (index < 100) lagging.hear(news[index + lead], true);
    }
    EXPECT_GT(signs(353), frames[353 + lead].first_datagram + kMergeWindow) << lead;
  }
}

TEST_F(TwoSources, ANewLeaderCountsOnFromAboveTheLastFrameThatEdgesHave) {
  add(200, 240);
  Frame played = frames[199];
  played.first_datagram += 7;
  standby.go_on_from(played);
  standby.commit(200, kRate);
  EXPECT_EQ(standbys(200).first_datagram, frames[200].first_datagram + 7);
  EXPECT_EQ(standbys(239).first_datagram, frames[239].first_datagram + 7);
}

TEST_F(TwoSources, ASourceThatGoesBackOverFramesThatItHasNotSeenLeavesTheirNumbersAlone) {
  add(200, 240);
  Numbering moved = decode_body<Numbering>(news[230]).value();
  moved.counts = moved.counts.plus(10);
  standby.hear(encode_body(moved), true);
  standby.go_on_from(frames[199]);
  standby.commit(200, kRate);
  EXPECT_GT(standbys(200).first_datagram, frames[239].first_datagram + 10 + kMergeWindow);
}

TEST_F(TwoSources, WhatStandsForALostFrameIsNotTakenForAnotherLoss) {
  const auto loses = [&](Marker& source, size_t index) {
    Frame lost = frames[index];
    lost.traits = {.damaged = true};
    lost.bytes = {0x47, 0x1f, 0xff, 0x10};
    lost.bytes.resize(ts::kPacketBytes, 0xff);
    source.add(lost, Break::kLoss);
  };
  Marker other = standby;
  for (size_t index = 200; index < 220; ++index) other.add(frames[index]);
  loses(other, 220);
  other.commit(200, kRate);
  loses(standby, 200);
  standby.hear(other.news(), true);
  EXPECT_EQ(standbys(200).first_datagram, frames[200].first_datagram);
  EXPECT_EQ(standbys(200).stamp, frames[199].stamp);
}

TEST_F(TwoSources, EachLossMovesTheCountByAMarginWhileTheOtherSourceIsHeard) {
  add(203, 240);
  standby.commit(203, kRate);
  standby.hear(news[220], true);
  add(241, 250);
  standby.commit(241, kRate);
  EXPECT_GT(standbys(241).first_datagram, standbys(239).first_datagram + kMergeWindow);
}

TEST_F(TwoSources, FramesThatAreSignedAgainKeepTheNumbersOfTheLastSourcesCopies) {
  add(200, 240);
  standby.go_on_from(frames[199]);
  // That source lost three frames, and moved its count by ten more than those.
  for (size_t index = 203; index < 206; ++index) {
    Frame theirs = frames[index];
    theirs.first_datagram += 10;
    standby.sign_again(index, theirs);
  }
  standby.commit(200, kRate);
  EXPECT_EQ(standbys(202).first_datagram, frames[202].first_datagram);
  for (const size_t index : {203, 205, 239})
    EXPECT_EQ(standbys(index).first_datagram, frames[index].first_datagram + 10) << index;
}

TEST_F(TwoSources, AMendedFrameGoesBeyondAnIncompleteCopyOnlyIfThereIsRoom) {
  add(200, 240);
  standby.go_on_from(frames[199]);
  const auto has_signed = [&](size_t index, DatagramNumber moved, bool is_incomplete) {
    Frame theirs = frames[index];
    theirs.first_datagram += moved;
    theirs.traits.incomplete = is_incomplete;
    standby.sign_again(index, theirs);
  };
  has_signed(200, 1, true);
  has_signed(203, 10, false);
  has_signed(210, 15, true);
  has_signed(211, 15, false);
  standby.commit(200, kRate);
  EXPECT_EQ(standbys(200).first_datagram, frames[201].first_datagram + 1);
  EXPECT_EQ(standbys(203).first_datagram, frames[203].first_datagram + 10);
  EXPECT_EQ(standbys(210).first_datagram, frames[210].first_datagram + 10);
  EXPECT_EQ(standbys(211).first_datagram, frames[211].first_datagram + 15);
}

TEST_F(TwoSources, ALeaderGoesWellBeyondTheLastBeaconOfASourceThatWasAhead) {
  // Our input has had that beacon's frame already, or has it only later.
  for (const size_t heard_at : {240, 220}) {
    Marker leader = standby;
    Numbering last_word = decode_body<Numbering>(news[230]).value();
    last_word.counts = last_word.counts.plus(500);
    std::vector<DatagramNumber> moved;
    for (size_t index = 200; index < 300; ++index) {
      if (index >= heard_at) leader.hear_last_word(encode_body(last_word), true);
      if (index >= heard_at) leader.hear(news[199], true);
      Frame frame = frames[index];
      leader.add(frame);
      leader.commit(index, kRate);
      leader.mark(frame);
      if (index >= 240) moved.push_back(frame.first_datagram - frames[index].first_datagram);
    }
    // After that beacon, its source lost a few frames and moved by 40 more.
    EXPECT_GT(moved.front(), 540 + kMergeWindow) << heard_at;
    EXPECT_EQ(moved.back(), moved.front()) << heard_at;
  }
}

TEST_F(TwoSources, TheLastBeaconOfASourceThatCountedAlikeMovesNothing) {
  add(200, 240);
  standby.commit(200, kRate);
  standby.hear_last_word(news[230], true);
  add(240, 250);
  standby.commit(240, kRate);
  EXPECT_EQ(standbys(249).first_datagram, frames[249].first_datagram);
}

/// What each name has stood for at any edge.
struct Names {
  /// Whether they still do so once the packager has had `frame`.
  bool agree(Packager& packager, const Frame& frame) {
    bool agrees = true;
    for (const auto& part : packager.add(frame).parts)
      agrees &= contents.try_emplace(part.name, part.bytes).first->second == part.bytes;
    for (const Segment& segment : packager.playlist().segments) {
      const size_t parts = segment.parts.size();
      if (segment.ended && !segment.has_gap())
        agrees &= lengths.try_emplace(segment.name(), parts).first->second == parts;
    }
    return agrees;
  }

  std::map<MediaName, Bytes> contents;
  std::map<MediaName, size_t> lengths;
};

TEST_F(TwoSources, BytesAfterACutShareNoNameWhereverAnEdgeChangesOver) {
  for (size_t first = 201; first < 275; ++first) {
    Marker other = standby;
    std::vector<Frame> remuxed = frames;
    other.cut_in();
    other.go_on_from(frames[first - 1]);
    for (size_t index = 200; index < frames.size(); ++index) {
      Frame& frame = remuxed[index];
      ++frame.epoch;
      frame.bytes[3] ^= 1U;
      other.add(frame);
      if (index >= first) other.commit(index, kRate);
      other.mark(frame);
    }
    ASSERT_GT(remuxed[first].first_datagram, frames[first].first_datagram + kMergeWindow);
    Names names;
    for (const size_t later : {0, 1, 11, 12, 13, 24, 60, 200, 600}) {
      Packager packager;
      for (size_t index = 0; index < frames.size(); ++index) {
        ASSERT_TRUE(names.agree(packager, (index < first + later ? frames : remuxed)[index]))
            << first << " " << later << " " << index;
      }
    }
  }
}

TEST_F(TwoSources, WhatIsHeardAfterASecondLossNeverTakesACountBelowASignedOne) {
  add(203, 210);
  standby.commit(203, kRate);
  add(213, 220);
  standby.hear(news[213], true);
  standby.commit(213, kRate);
  EXPECT_GT(standbys(213).first_datagram, standbys(209).first_datagram);
}

TEST_F(TwoSources, ASignedCountIsNotForgottenForALowerOneThatMatchesLater) {
  Numbering parting = decode_body<Numbering>(news[205]).value();
  parting.counts = parting.counts.plus(500);
  ++parting.fingerprint;
  standby.hear(encode_body(parting), true);
  standby.hear(news[210], true);
  add(200, 300);
  standby.commit(200, kRate);
  EXPECT_GT(standbys(299).first_datagram, frames[299].first_datagram + 500);
}

TEST_F(TwoSources, ALossThatTheOtherSourceSharesMovesNoCount) {
  add(203, 240);
  standby.commit(203, kRate, /*is_alone=*/false);
  EXPECT_EQ(standbys(203).first_datagram, frames[200].first_datagram);
}

TEST_F(TwoSources, ACopyThatLostSoundDoesNotBearTheCompleteOnesNumbers) {
  frames[200].traits.incomplete = true;
  add(200, 201);
  standby.commit(200, kRate);
  EXPECT_GT(standbys(200).first_datagram, frames[200].first_datagram + kMergeWindow);
}

TEST_F(TwoSources, WhatIsHeardOfALaterFrameMendsAllSinceTheLoss) {
  add(230, 260);
  standby.hear(news[250], true);
  standby.commit(230, kRate);
  for (size_t index = 230; index < 260; ++index) {
    ASSERT_EQ(standbys(index).first_datagram, frames[index].first_datagram) << index;
  }
}

TEST_F(TwoSources, ANewSenderThatBringsTheSameStreamLateMovesNoStampAndNoSegment) {
  for (size_t index = 260; index < frames.size(); ++index) frames[index].capture += 3s;
  frames[260].traits.discontinuity = true;
  add(260, 600);
  standby.commit(260, kRate);
  EXPECT_EQ(standbys(599).stamp, frames[599].stamp);
  EXPECT_EQ(marks_of(standbys(599)).value().segment, marks_of(frames[599]).value().segment);
}

TEST_F(TwoSources, ASkipThatMayHideALossKeepsTheSegmentsNumbers) {
  for (size_t index = 350; index < frames.size(); ++index) {
    frames[index].number -= 150;
    standby.add(frames[index], index == 350 ? Break::kSkip : Break::kNothing, true);
  }
  standby.commit(200, kRate);
  EXPECT_GT(standbys(350).first_datagram, frames[350].first_datagram + kMergeWindow);
  EXPECT_EQ(marks_of(standbys(599)).value().segment, marks_of(frames[599]).value().segment);
}

}  // namespace
}  // namespace lockstep
