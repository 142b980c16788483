#include "core/egress/receiver.h"

#include <gmock/gmock.h>

#include "core/base/message.h"
#include "core/base/random.h"
#include "core/marks/marker.h"
#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

using Headers = std::vector<io::RtpHeader>;

std::vector<Frame> feed_at(std::optional<double> bps) {
  std::vector<Frame> feed;
  Marker marker;
  ts::TestStream stream({.picture_bytes = 3000, .keyframe_bytes = 9000, .mux_bps = bps});
  for (FrameNumber number = 1; number <= 200; ++number) {
    const Duration begins = stream.time();
    Frame frame{.number = number, .capture = FeedTime{begins}, .bytes = stream.next_frame()};
    frame.traits.span = stream.time() - begins;
    marker.add(frame);
    marker.mark(frame);
    feed.push_back(std::move(frame));
  }
  return feed;
}

/// The headers that a receiver gets, if a reload changes its output half way.
Headers play(const std::vector<Frame>& feed, const Cutter::Settings& first,
             const Cutter::Settings& second) {
  Headers sent;
  const auto send = [&sent](const std::vector<Pacer::Datagram>& datagrams) {
    for (const Pacer::Datagram& datagram : datagrams) sent.push_back(datagram.header);
  };
  Cutter cutter(first);
  const Cutter::Settings* settings = &first;
  for (const Frame& frame : feed) {
    const LocalTime deadline{frame.deadline().time_since_epoch()};
    if (frame.number == feed.size() / 2) {
      if (!second.cuts_like(first)) send(cutter.finish(deadline));
      cutter.hand_to(second);
      settings = &second;
    }
    const LocalTime due = deadline + settings->shift;
    send(cutter.go_without_frame(due));
    if (settings->paced) {
      send(cutter.cut(frame, due));
    } else {
      std::ranges::copy(cutter.headers(frame), std::back_inserter(sent));
    }
  }
  return sent;
}

std::vector<Cutter::Settings> all_settings() {
  std::vector<Cutter::Settings> all;
  for (const size_t bytes : {188, 940, 1316, 8836}) {
    for (const bool paced : {false, true}) {
      all.push_back({.datagrams{.datagram_bytes = bytes, .is_rtp = true}, .paced = paced});
    }
  }
  return all;
}

/// Also for a receiver that takes 100 ms to follow a jump.
void expect_only_forward(const Headers& sent) {
  std::uint32_t jumped_at = 0;
  int unfollowed = 0;
  for (size_t i = 1; i < sent.size(); ++i) {
    const io::RtpPacket last = io::parse_rtp(sent[i - 1]).value();
    const io::RtpPacket next = io::parse_rtp(sent[i]).value();
    ASSERT_GT(static_cast<std::int16_t>(next.sequence - last.sequence), 0) << i;
    ASSERT_GE(stamps_apart(last.stamp, next.stamp), 0s) << i;
    if (next.stamp - jumped_at > 9000) unfollowed = 0;
    const auto step = static_cast<std::uint16_t>(next.sequence - last.sequence);
    if (step > 1) jumped_at = next.stamp;
    unfollowed += step - 1;
    ASSERT_LT(unfollowed, 32'768) << i;
  }
}

TEST(Cutter, NoChangeOfSizeOrPaceTurnsANumberBackAndTwinsComeToAgree) {
  for (const std::vector<Frame>& feed : {feed_at(std::nullopt), feed_at(8e6)}) {
    for (const Cutter::Settings& first : all_settings()) {
      for (const Cutter::Settings& second : all_settings()) {
        const Headers sent = play(feed, first, second);
        ASSERT_NO_FATAL_FAILURE(expect_only_forward(sent));
        if (second.datagrams.datagram_bytes != kRtpPayloadBytes) continue;
        ASSERT_EQ(sent.back(), play(feed, second, second).back());
      }
    }
  }
}

TEST(Cutter, AnotherOffsetChangesNoHeader) {
  const std::vector<Frame> feed = feed_at(8e6);
  for (const Cutter::Settings& first : all_settings()) {
    Cutter::Settings later = first;
    later.shift = 700ms;
    EXPECT_TRUE(play(feed, first, later) == play(feed, first, first));
  }
}

/// As another source, or another feed, would number it.
Frame counted_from(Frame frame, std::uint64_t seed) {
  Random random(seed);
  const DatagramNumber datagrams = random.below(1'000'000);
  const auto stamps = static_cast<std::uint32_t>(random.next());
  frame.timeline = TimelineId{seed};
  frame.first_datagram += datagrams;
  frame.first_packet += datagrams * kRtpPackets;
  frame.stamp += stamps;
  Marks marks = marks_of(frame).value_or(Marks{});
  if (marks.pace) marks.pace->stamp += stamps;
  frame.marks = encode_body(marks);
  return frame;
}

TEST(Cutter, ItGoesForwardToAnyOtherCountAndThenAgreesWithANewEdge) {
  for (const std::vector<Frame>& feed : {feed_at(std::nullopt), feed_at(2e6)}) {
    for (std::uint64_t seed = 1; seed <= 40; ++seed) {
      std::vector<Frame> both;
      for (const Frame& frame : feed)
        both.push_back(counted_from(frame, frame.number < 80 ? seed : seed + 1));
      const Cutter::Settings settings{.datagrams{.is_rtp = true}, .paced = seed % 2 == 0};
      const Headers sent = play(both, settings, settings);
      ASSERT_NO_FATAL_FAILURE(expect_only_forward(sent));
      ASSERT_EQ(sent.back(), play({both.begin() + 160, both.end()}, settings, settings).back());
    }
  }
}

TEST(Cutter, NoLeapOfTheFeedsCountReadsAsAStepBackEvenAfterAGap) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    Random random(seed);
    const DatagramNumber leap = 20'000 + random.below(80'000);
    const Duration gap = random.below(29'000) * 1ms;
    std::vector<Frame> feed = feed_at(std::nullopt);
    for (Frame& frame : std::span(feed).subspan(80)) {
      frame.first_datagram += leap;
      frame.first_packet += leap * kRtpPackets;
      frame.capture += gap;
      frame.stamp += std::chrono::floor<StreamTime>(gap).count();
    }
    const Cutter::Settings settings{.datagrams{.is_rtp = true}};
    const Headers sent = play(feed, settings, settings);
    ASSERT_NO_FATAL_FAILURE(expect_only_forward(sent)) << seed;
    ASSERT_EQ(sent.back(), play({feed.begin() + 160, feed.end()}, settings, settings).back());
  }
}

TEST(Cutter, APauseThatArisesAtTheEdgeUsesNoNumberTwice) {
  const std::vector<Frame> feed = feed_at(2e6);
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const bool stalls = random.chance(0.5);
    const bool is_foreseen = random.chance(0.7);
    const Cutter::Settings settings{
        .datagrams{.is_rtp = true, .fills = stalls && random.chance(0.5), .takes_late = stalls},
        .paced = true,
        .is_merged = random.chance(0.5)};
    Cutter cutter(settings);
    Headers sent;
    const auto send = [&sent](const std::vector<Pacer::Datagram>& datagrams) {
      for (const Pacer::Datagram& datagram : datagrams) sent.push_back(datagram.header);
    };
    Duration raised{};
    LocalTime wakes_at{};
    for (const Frame& frame : feed) {
      const Duration pause = from_ms(random.chance(0.03) ? random.between(20, 900) : 0);
      raised += stalls ? 0s : pause;
      const LocalTime due{frame.deadline().time_since_epoch() + raised};
      if (stalls) wakes_at = std::max(wakes_at, due + pause);
      if (!stalls && is_foreseen) cutter.expect_frame(due);
      send(cutter.go_without_frame(std::max(due, wakes_at)));
      send(cutter.cut(frame, due));
    }
    ASSERT_NO_FATAL_FAILURE(expect_only_forward(sent));
    EXPECT_TRUE(sent == play(feed, settings, settings) || (!stalls && !is_foreseen));
  }
}

TEST(Cutter, StampsGoOnAfterANightWithoutFrames) {
  for (const bool paced : {false, true}) {
    Cutter cutter({.datagrams{.is_rtp = true}, .paced = paced});
    for (const Duration time : {0h, 8h}) {
      const Frame frame{.number = static_cast<FrameNumber>(time / 20ms),
                        .stamp = static_cast<std::uint32_t>(time / 1ms * 90),
                        .capture = FeedTime{time},
                        .bytes = ts::TestStream().next_frame()};
      const io::RtpHeader header =
          paced ? cutter.cut(frame, LocalTime{time})[0].header : cutter.headers(frame)[0];
      EXPECT_EQ(io::parse_rtp(header).value().stamp, frame.stamp);
    }
  }
}

TEST(Cutter, FillerLeavesStampsRoomToGoOnAfterALongBreak) {
  std::vector<Frame> feed = feed_at(2e6);
  Cutter cutter({.datagrams{.is_rtp = true, .fills = true}, .paced = true});
  std::vector<Pacer::Datagram> sent;
  for (Frame& frame : feed) {
    if (frame.number > 100) {
      Marks marks = marks_of(frame).value();
      marks.pace.value().stamp += std::chrono::floor<StreamTime>(Duration{2h}).count();
      frame.marks = encode_body(marks);
      frame.capture += 150min;
    }
    const LocalTime due{frame.deadline().time_since_epoch()};
    while (cutter.next_wake() < due)
      cutter.go_without_frame(std::min(cutter.next_wake() + 1s, due));
    sent = cutter.cut(frame, due);
  }
  EXPECT_GT(stamps_apart(io::parse_rtp(sent.front().header).value().stamp,
                         io::parse_rtp(sent.back().header).value().stamp),
            0s);
}

TEST(Cutter, TheShortDatagramOfATwinThatStopsComesAfterTheWholeOne) {
  const std::vector<Frame> feed = feed_at(4e6);
  const Cutter::Settings settings{.datagrams{.is_rtp = true}, .paced = true};
  Cutter steady(settings);
  std::vector<Pacer::Datagram> last;
  size_t compared = 0;
  for (const Frame& frame : feed) {
    const std::vector<Pacer::Datagram> sent =
        steady.cut(frame, LocalTime{frame.deadline().time_since_epoch()});
    if (!last.empty()) {
      ASSERT_EQ(io::parse_rtp(last[0].header).value().sequence,
                io::parse_rtp(sent[0].header).value().sequence);
      ASSERT_GT(last[0].due, sent[0].due + 10ms);
      ++compared;
    }
    Cutter stopping = steady;
    last = stopping.finish(stopping.after_twins(sent.back().due));
  }
  EXPECT_GT(compared, 100);
}

/// The encoder stops for `pause` after every 60 frames, of which the last is damaged.
std::vector<Frame> feed_with_pauses(Duration pause) {
  std::vector<Frame> feed;
  Marker marker;
  ts::TestStream stream({.picture_bytes = 1000, .keyframe_bytes = 9000, .mux_bps = 3e6});
  for (FrameNumber number = 0; number < 230; ++number) {
    const Duration begins = stream.time() + (pause * (number / 60));
    Frame frame{.number = number + 1, .capture = FeedTime{begins}, .bytes = stream.next_frame()};
    frame.traits.span = stream.time() + (pause * (number / 60)) - begins;
    frame.traits.damaged = number % 60 == 59;
    if (frame.traits.damaged) frame.bytes.resize(ts::kPacketBytes);
    marker.add(frame);
    marker.mark(frame);
    if (!frame.traits.damaged) feed.push_back(std::move(frame));
  }
  return feed;
}

Headers play_filled(std::span<const Frame> feed, bool is_merged) {
  const Cutter::Settings settings{
      .datagrams{.is_rtp = true, .fills = true}, .paced = true, .is_merged = is_merged};
  Headers sent;
  Cutter cutter(settings);
  const auto send = [&sent](const std::vector<Pacer::Datagram>& datagrams) {
    for (const Pacer::Datagram& datagram : datagrams) sent.push_back(datagram.header);
  };
  for (const Frame& frame : feed) {
    const LocalTime due{frame.deadline().time_since_epoch()};
    // The frame is handed over as late as it may be.
    while (cutter.next_wake() < due + kLatestWriteStart) {
      send(cutter.go_without_frame(cutter.next_wake()));
    }
    send(cutter.cut(frame, due));
  }
  return sent;
}

TEST(Cutter, AfterFillerItCountsByOnesAndAsAnEdgeThatHasJustStarted) {
  for (const Duration pause : {0ms, 15ms, 60ms, 2000ms, 20'000ms}) {
    const std::vector<Frame> feed = feed_with_pauses(pause);
    const Headers sent = play_filled(feed, false);
    ASSERT_NO_FATAL_FAILURE(expect_only_forward(sent));
    const std::uint16_t last = io::parse_rtp(sent.back()).value().sequence;
    const std::uint16_t first = io::parse_rtp(sent.front()).value().sequence;
    EXPECT_EQ(last, static_cast<std::uint16_t>(first + sent.size() - 1));
    const Headers late = play_filled(std::span(feed).last(5), false);
    EXPECT_EQ(last, io::parse_rtp(late.back()).value().sequence) << to_ms(pause);
  }
}

TEST(Cutter, FillerKeepsItsRoomThroughALossThatEndsTheConstantRate) {
  std::vector<Frame> feed;
  Marker marker;
  ts::TestStream stream({.picture_bytes = 1000, .keyframe_bytes = 9000, .mux_bps = 3e6});
  for (FrameNumber number = 1; number < 700; ++number) {
    const Duration begins = stream.time();
    Frame frame{.number = number, .capture = FeedTime{begins}, .bytes = stream.next_frame()};
    frame.traits.span = stream.time() - begins;
    frame.traits.keyframe = number % 60 == 1;
    if (number > 100 && number < 460) continue;
    marker.add(frame, number == 460 ? Break::kLoss : Break::kNothing);
    marker.mark(frame);
    feed.push_back(std::move(frame));
  }
  ASSERT_TRUE(
      std::ranges::any_of(feed, [](const Frame& one) { return !marks_of(one).value().pace; }));
  const Headers sent = play_filled(feed, true);
  expect_only_forward(sent);
  // As the pace ends, the source moves up to an unpaced output's count, by less than one a frame.
  EXPECT_THAT(io::parse_rtp(sent.back()).value().sequence + 1 - std::ssize(sent),
              testing::AllOf(testing::Ge(0), testing::Lt(100)));
}

TEST(Cutter, ATwinThatHasFilledALongerLatencyComesBackToTheFeedsNumbers) {
  std::vector<Frame> feed = feed_at(3e6);
  for (Frame& frame : std::span(feed).last(50)) frame.latency = 800ms;
  const Headers sent = play_filled(feed, true);
  expect_only_forward(sent);
  EXPECT_EQ(sent.back(), play_filled(std::span(feed).last(5), true).back());
}

using Wire = std::vector<std::tuple<LocalTime, io::RtpHeader, Bytes>>;

/// Before each frame and each filler, the cutter passes to another process with that chance.
Wire play_with_upgrades(std::span<const Frame> feed, const Cutter::Settings& settings,
                        double chance) {
  Random random(1);
  Wire sent;
  Cutter cutter(settings);
  const auto send = [&](const std::vector<Pacer::Datagram>& datagrams) {
    for (const Pacer::Datagram& one : datagrams) sent.emplace_back(one.due, one.header, one.bytes);
    if (!random.chance(chance)) return;
    cutter = decode_body<Cutter>(encode_body(cutter)).value();
    cutter.hand_to(settings);
  };
  send({});
  for (const Frame& frame : feed) {
    const LocalTime due{frame.deadline().time_since_epoch()};
    while (cutter.next_wake() < due) send(cutter.go_without_frame(cutter.next_wake()));
    if (frame.number % 37 == 0) continue;
    if (!settings.paced) {
      for (const io::RtpHeader& header : cutter.headers(frame))
        sent.emplace_back(due, header, Bytes{});
    }
    send(settings.paced ? cutter.cut(frame, due) : std::vector<Pacer::Datagram>{});
  }
  return sent;
}

TEST(Cutter, UpgradesAtAnyMomentChangeNothingThatAReceiverGets) {
  for (const std::vector<Frame>& feed : {feed_at({}), feed_at(3e6), feed_with_pauses(400ms)}) {
    for (Cutter::Settings settings : all_settings()) {
      for (const bool fills : {false, true}) {
        settings.datagrams.fills = fills && settings.paced;
        EXPECT_TRUE(play_with_upgrades(feed, settings, 0.3) ==
                    play_with_upgrades(feed, settings, 0));
      }
    }
  }
}

TEST(Cutter, OneThatHasHadNoFramePassesToAnotherProcessToo) {
  EXPECT_EQ(decode_body<Cutter>(encode_body(Cutter())).value().next_wake(), kNever);
}

TEST(LastGiven, CoversAPictureUnderAnotherSourcesNumberButNotANewCount) {
  const LastGiven last{label_of({.epoch = 1, .number = 50, .capture = FeedTime{1s}}), {}};
  EXPECT_TRUE(last.covers({.epoch = 1, .number = 50}, {}));
  EXPECT_FALSE(last.covers({.epoch = 1, .number = 51, .capture = FeedTime{1001ms}}, {}));
  EXPECT_TRUE(last.covers({.epoch = 2, .number = 90, .capture = FeedTime{1001ms}}, {}));
  EXPECT_FALSE(last.covers({.epoch = 2, .number = 91, .capture = FeedTime{1017ms}}, {}));
  EXPECT_FALSE(last.covers({.epoch = 0, .number = 3}, LocalTime{5s}));
}

TEST(Cutter, AfterARestartKeepsToTheFeedsCountUnlessThatMayHaveBeenSent) {
  const Cutter::Settings settings{.datagrams{.datagram_bytes = kRtpPayloadBytes, .is_rtp = true}};
  const auto sent_from = [&](TimelineId timeline, DatagramNumber first) {
    Cutter cutter(settings);
    cutter.go_on_after(50'000, FeedCount{TimelineId{1}, 50'000}, settings, settings);
    Headers sent;
    for (Frame& frame : feed_at({})) {
      frame.timeline = timeline;
      frame.first_datagram += first;
      const Headers headers = cutter.headers(frame);
      // It rests for 200 ms after each of three jumps.
      if (frame.number > 40) {
        EXPECT_EQ(io::parse_rtp(headers[0]).value().sequence, frame.first_datagram);
      }
      sent.insert(sent.end(), headers.begin(), headers.end());
    }
    expect_only_forward(sent);
    return io::parse_rtp(sent[0]).value().sequence;
  };
  EXPECT_EQ(sent_from(TimelineId{1}, 35'000), 35'000);
  EXPECT_EQ(sent_from(TimelineId{2}, 35'000), 50'001);
  EXPECT_EQ(sent_from(TimelineId{2}, 0), 50'001);
  EXPECT_EQ(sent_from(TimelineId{2}, 55'000), 55'000);
}

}  // namespace
}  // namespace lockstep
