// Frame numbers, RTP headers and viewers' cuts across a change of leader.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <map>

#include "core/egress/rtp_numbering.h"
#include "core/marks/marks.h"
#include "lab/takeovers/test_site.h"

namespace lockstep::test::races {
namespace {

TEST(Takeover, GoingBackForFramesIsNotTakenForAClashOfNumbers) {
  for (int last = kTrouble; last < kTrouble + 10; ++last) {
    Site site;
    site.run_until(last - 12);
    site.drops = [&](const Datagram& sent) {
      return sent.to == site.standby.address && is_large(sent);
    };
    site.run_until(last);
    site.isolate(site.source);
    EXPECT_EQ(site.finish(), Site::every_frame()) << last;
    EXPECT_EQ(site.standby.count("epoch"), 1) << last;
  }
}

TEST(Takeover, TheCountOfDatagramsGoesOnWithTheSameEncoder) {
  Site site;
  site.run_until(kTrouble);
  site.isolate(site.source);
  ASSERT_EQ(site.finish(), Site::every_frame());
  const auto jumps = [](const FramePtr& frame, const FramePtr& next) {
    return next->first_datagram != frame->first_datagram + datagrams_for(frame->bytes.size());
  };
  EXPECT_EQ(std::ranges::adjacent_find(site.edge.played, jumps), site.edge.played.end());
}

/// The first RTP header of each picture that `edge` played, by its place in `input`.
std::map<int, io::RtpHeader> rtp_headers(const Machine& edge, const std::vector<Bytes>& input) {
  std::map<int, io::RtpHeader> headers;
  RtpNumbering numbering(kRtpPayloadBytes);
  for (const FramePtr& frame : edge.played) {
    const auto place = static_cast<int>(std::ranges::find(input, frame->bytes) - input.begin());
    headers[place] = numbering.header(*frame, 0);
  }
  return headers;
}

TEST(Takeover, TwinsThatPlayAPictureFromDifferentSourcesGiveItOneRtpHeader) {
  // The phase changes every 73 frames, and the leader may be lost at any point between.
  for (int lost_at = kTrouble - 80; lost_at < kTrouble; lost_at += 9) {
    Site site;
    Machine twin(site.network, "twin", Role::kEdge);
    twin.join({site.source.address});
    // The encoder's clock is slow, and the standby's input shifts just as the leader is lost.
    site.source.arrivals = [](int frame) { return frame * (kFrameTime + 2us); };
    site.standby.arrivals = [&](int frame) {
      return *site.source.arrivals(frame) + (frame < lost_at ? 500us : 0us);
    };
    site.run_until(lost_at);
    for (const Machine* other : {&site.standby, &site.relay, &site.edge}) {
      site.cuts.emplace_back(&site.source, other);
      site.cuts.emplace_back(&twin, other);
    }
    site.run_until(lost_at + 140);
    ASSERT_NE(twin.played.back()->epoch, site.edge.played.back()->epoch);
    const auto one = rtp_headers(site.edge, site.source.input);
    const auto other = rtp_headers(twin, site.source.input);
    // The smaller side plays out its source's term, beside the other's spares.
    EXPECT_FALSE(one.contains(lost_at + 60) && other.contains(lost_at + 60)) << lost_at;
    for (int place = lost_at - 10; place < lost_at + 35; ++place) {
      ASSERT_EQ(one.at(place), other.at(place)) << lost_at << " " << place;
    }
  }
}

TEST(Takeover, TheCountOfDatagramsGoesOnWhenTheStandbyHasSeenBeaconsButNoFrame) {
  for (int lost_at = kTrouble; lost_at < kTrouble + 5; ++lost_at) {
    Site site;
    // The beacons are small, and no frame fits in a small packet.
    site.drops = [&](const Datagram& sent) {
      return sent.to == site.standby.address && is_large(sent);
    };
    site.run_until(lost_at);
    site.isolate(site.source);
    ASSERT_EQ(site.finish(), Site::every_frame()) << lost_at;
    ASSERT_EQ(site.standby.count("epoch"), 1);
    const auto jumps = [](const FramePtr& frame, const FramePtr& next) {
      return next->first_datagram != frame->first_datagram + datagrams_for(frame->bytes.size());
    };
    EXPECT_EQ(std::ranges::adjacent_find(site.edge.played, jumps), site.edge.played.end());
  }
}

TEST(Takeover, TheCountOfDatagramsGoesOnAfterAPauseInWhichTheLeaderWasLost) {
  constexpr int kNeverMade = 130;
  ts::TestStream stream(
      {.frame_ticks = ts::kTicksPerSecond / 50, .picture_bytes = 1500, .keyframe_bytes = 4000});
  std::vector<Bytes> frames = stream.frames(kTrouble);
  for (int index = 0; index < kNeverMade; ++index) stream.drop_frame();
  std::ranges::move(stream.frames(kFrames - kTrouble), std::back_inserter(frames));

  // The standby's input loses a picture just before it leads, which is no reason for a hole here.
  for (const bool loses_later : {false, true}) {
    Site site;
    site.source.input = site.standby.input = frames;
    const Arrivals paused = [](int frame) {
      return on_time(frame < kTrouble ? frame : frame + kNeverMade);
    };
    site.source.arrivals = paused;
    site.standby.new_sender_at = kTrouble;
    site.standby.arrivals = [&](int frame) {
      return loses_later && frame == kTrouble + 5 ? std::nullopt : paused(frame);
    };
    site.run_until(kTrouble + kNeverMade - 24);
    site.isolate(site.source);
    site.run_until(kFrames + kNeverMade);
    const auto cut =
        std::ranges::adjacent_find(site.edge.played, std::not_equal_to{}, &Frame::epoch);
    ASSERT_NE(cut, site.edge.played.end());
    ASSERT_TRUE(cut[0]->bytes == frames[kTrouble - 1] && cut[1]->bytes == frames[kTrouble]);
    EXPECT_EQ(cut[1]->first_datagram, cut[0]->first_datagram + datagrams_for(cut[0]->bytes.size()));
    for (const Event& event : site.edge.events) {
      EXPECT_THAT(event.message, testing::Not(testing::HasSubstr("skipped frames 400")));
    }
  }
}

TEST(Takeover, TheCountOfDatagramsGoesOnPastAnEpochThatHadNoInput) {
  // The standby moves above that epoch, or by chance follows it and may then miss some pictures.
  for (int run = 0; run < 8; ++run) {
    Site site;
    site.source.arrivals = site.standby.arrivals = [](int frame) {
      return (frame * kFrameTime) + (frame < kTrouble ? 0ms : 5000ms);
    };
    site.run_until(100);
    Machine idle(site.network, fmt::format("idle-{}", run), Role::kSource);
    Machine its_edge(site.network, "other-edge", Role::kEdge);
    idle.join({site.source.address, site.relay.address});
    its_edge.join({idle.address});
    site.run_until(kTrouble, 500ms + (run * 40ms));
    for (const Machine* other : {&site.source, &site.standby, &site.relay, &site.edge}) {
      site.cuts.emplace_back(&idle, other);
      site.cuts.emplace_back(&its_edge, other);
    }
    site.isolate(site.source);
    site.run_until(kTrouble, 4100ms);
    ASSERT_EQ(idle.count("epoch"), 1);
    ASSERT_EQ(site.standby.count("epoch"), 1);
    site.cuts.clear();
    site.isolate(site.source);
    site.run_until(kFrames, 7s);
    ASSERT_EQ(site.edge.played.back()->bytes, site.source.input.back()) << run;
    const auto jumps = [&](const FramePtr& frame, const FramePtr& next) {
      return next->first_datagram != frame->first_datagram + datagrams_for(frame->bytes.size()) &&
             std::ranges::find(site.source.input, frame->bytes)[1] == next->bytes;
    };
    EXPECT_EQ(std::ranges::adjacent_find(site.edge.played, jumps), site.edge.played.end()) << run;
  }
}

TEST(Takeover, NoCountJumpsWhenTheLeaderMeetsASourceThatLedWithAnEmptyDisk) {
  Site site;
  site.run_until(kTrouble - 250);
  Machine newcomer(site.network, "newcomer", Role::kSource);
  newcomer.input = encode_frames(2);
  site.run_until(kTrouble);
  ASSERT_EQ(newcomer.count("epoch"), 1);
  newcomer.join({site.source.address, site.relay.address});
  ASSERT_EQ(site.finish(), Site::every_frame());
  ASSERT_EQ(newcomer.status().epoch, site.source.status().epoch);
  const auto jumps = [](const FramePtr& frame, const FramePtr& next) {
    return next->number != frame->number + 1 ||
           next->first_datagram != frame->first_datagram + datagrams_for(frame->bytes.size()) ||
           marks_of(*next)->segment > marks_of(*frame)->segment + 1;
  };
  EXPECT_EQ(std::ranges::adjacent_find(site.edge.played, jumps), site.edge.played.end());
}

/// Runs to the end, and returns where viewers' segments and parts were cut, by frame.
std::map<FrameNumber, Bytes> cuts_played(Site& site) {
  site.finish();
  std::map<FrameNumber, Bytes> cuts;
  for (const FramePtr& frame : site.edge.played) {
    Marks marks = *marks_of(*frame);
    marks.date_offset_ms = 0;
    if (frame->number < Site::kEndJudged) cuts[frame->number] = encode(marks, frame->opening);
  }
  return cuts;
}

TEST(Takeover, ViewersCutsGoOnWithTheSameEncoder) {
  Site undisturbed;
  const auto expected = cuts_played(undisturbed);
  for (int fails_at = kTrouble - 60; fails_at < kTrouble; fails_at += 7) {
    Site site;
    site.run_until(fails_at);
    site.isolate(site.source);
    EXPECT_TRUE(cuts_played(site) == expected) << fails_at;
    EXPECT_EQ(site.standby.count("epoch"), 1);
  }
}

TEST(Takeover, ViewersCutsGoOnAfterFramesThatWereTooOldToSend) {
  Site undisturbed;
  const auto expected = cuts_played(undisturbed);
  Site site;
  site.run_until(kTrouble - 60);
  site.isolate(site.source);
  site.standby.frozen_until = site.network.now + 1300ms;
  const auto cuts = cuts_played(site);
  EXPECT_LT(cuts.size(), expected.size());
  EXPECT_TRUE(cuts.contains(kTrouble + 100));
  EXPECT_TRUE(std::ranges::includes(expected, cuts));
}

TEST(Takeover, AStandbyThatLeadsLateInAStutterNumbersPicturesAsTheLeaderDoes) {
  for (const int lost : {0, 1, 3}) {
    Site site;
    site.source.arrivals = stuttering(kTrouble + 5, 1800ms);
    site.standby.arrivals = [&](int frame) {
      const bool is_lost = frame >= kTrouble + 4 - lost && frame < kTrouble + 4;
      return is_lost ? std::nullopt : site.source.arrivals(frame);
    };
    site.run_until(kTrouble);
    site.cuts = {{&site.source, &site.standby}, {&site.source, &site.relay}};
    site.cuts.emplace_back(&site.source, &site.edge);
    site.finish();
    ASSERT_EQ(site.standby.count("epoch"), 1);
    const Frame& first = *site.edge.played.front();
    const Frame& last = *site.edge.played.back();
    ASSERT_NE(first.epoch, last.epoch);
    const auto from = std::ranges::find(site.source.input, first.bytes);
    const auto to = std::ranges::find(site.source.input, last.bytes);
    EXPECT_EQ(last.number - first.number, to - from) << site.edge.log();
    if (lost > 0) continue;
    DatagramNumber datagram = first.first_datagram;
    for (const Bytes& frame : std::span(from, to)) datagram += datagrams_for(frame.size());
    EXPECT_EQ(last.first_datagram, datagram);
  }
}

}  // namespace
}  // namespace lockstep::test::races
