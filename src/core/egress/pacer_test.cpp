#include "core/egress/pacer.h"

#include <gmock/gmock.h>

#include <map>

#include "core/egress/rtp_numbering.h"
#include "core/marks/marker.h"
#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

using Datagrams = std::vector<Pacer::Datagram>;
using Feed = std::vector<Frame>;

ts::TestStream stream_at(std::optional<double> bps) {
  return ts::TestStream({.picture_bytes = 1000, .keyframe_bytes = 9000, .mux_bps = bps});
}

/// Adds frames as a source numbers them.
void extend(Feed& feed, Marker& marker, ts::TestStream& stream, int frames, Duration pause = 0s) {
  for (int i = 0; i < frames; ++i) {
    const Duration begins = stream.time();
    Frame frame{.number = feed.size() + 1, .bytes = stream.next_frame()};
    if (!feed.empty()) frame.capture = feed.back().capture + feed.back().traits.span;
    if (i == 0) frame.capture += pause;
    frame.traits.span = stream.time() - begins;
    marker.add(frame);
    marker.mark(frame);
    feed.push_back(std::move(frame));
  }
}

Feed feed_at(std::optional<double> bps, int frames = 300) {
  Feed feed;
  Marker marker;
  ts::TestStream stream = stream_at(bps);
  extend(feed, marker, stream, frames);
  return feed;
}

/// What an edge sends that misses the frames from `gap` up to `resumes`.
Datagrams play(const Feed& feed, const Pacer::Settings& settings, size_t gap = 0,
               size_t resumes = 0) {
  Pacer pacer(settings);
  Datagrams sent;
  const auto send = [&sent](const Datagrams& more) {
    sent.insert(sent.end(), more.begin(), more.end());
  };
  for (size_t i = 0; i < feed.size(); ++i) {
    if (i >= gap && i < resumes) continue;
    const LocalTime due{feed[i].deadline().time_since_epoch()};
    while (pacer.next_wake() < due) send(pacer.go_without_frame(pacer.next_wake()));
    send(pacer.cut(feed[i], due));
  }
  send(pacer.finish(sent.back().due));
  return sent;
}

template <class Items>
Bytes bytes_of_all(const Items& items) {
  Bytes all;
  for (const auto& item : items) all.insert(all.end(), item.bytes.begin(), item.bytes.end());
  return all;
}

io::RtpPacket header_of(const Pacer::Datagram& datagram) {
  return io::parse_rtp(datagram.header).value();
}

size_t count_short(const Datagrams& sent, size_t bytes = kRtpPayloadBytes) {
  return std::count_if(sent.begin(), sent.end() - 1,
                       [bytes](const auto& one) { return one.bytes.size() != bytes; });
}

bool counts_by_ones(const Datagrams& sent) {
  return std::ranges::adjacent_find(sent, [](const auto& one, const auto& next) {
           return header_of(next).sequence !=
                  static_cast<std::uint16_t>(header_of(one).sequence + 1);
         }) == sent.end();
}

TEST(Pacer, AConstantRateFeedLeavesInFullDatagramsEvenlyEachStampedWithItsTime) {
  for (const double bps : {1e6, 8e6, 80e6}) {
    for (const size_t bytes : {188, 752, 1316}) {
      const Feed feed = feed_at(bps, 100);
      const Datagrams sent = play(feed, {.datagram_bytes = bytes, .is_rtp = true});
      ASSERT_TRUE(bytes_of_all(sent) == bytes_of_all(feed));
      EXPECT_EQ(count_short(sent, bytes), 0);
      EXPECT_TRUE(counts_by_ones(sent));
      // The first frames come before the rate is known.
      const size_t from = sent.size() / 10;
      for (size_t i = from; i + 1 < sent.size(); ++i) {
        const double ms = static_cast<double>((i - from) * bytes) * 8e3 / bps;
        ASSERT_NEAR(to_ms(sent[i].due - sent[from].due), ms, 0.001);
        ASSERT_NEAR(header_of(sent[i]).stamp - header_of(sent[from]).stamp, 90 * ms, 4);
      }
    }
  }
}

TEST(Pacer, TwinsSendTheSameButForTheShortDatagramsBesideAGapWhichComeLater) {
  const Feed feed = feed_at(8e6);
  std::map<std::uint16_t, Pacer::Datagram> whole;
  for (const auto& datagram : play(feed, {.is_rtp = true}))
    whole[header_of(datagram).sequence] = datagram;
  for (const auto& [gap, resumes] : {std::pair{0, 50}, {100, 101}, {101, 104}, {102, 200}}) {
    const Datagrams sent = play(feed, {.is_rtp = true}, gap, resumes);
    Feed played = feed;
    played.erase(played.begin() + gap, played.begin() + resumes);
    EXPECT_TRUE(bytes_of_all(sent) == bytes_of_all(played));
    EXPECT_LE(count_short(sent), 2);
    for (const Pacer::Datagram& datagram : sent) {
      const Pacer::Datagram& twins = whole.at(header_of(datagram).sequence);
      ASSERT_TRUE((datagram.header == twins.header && datagram.bytes == twins.bytes) ||
                  datagram.due > twins.due + 4ms);
    }
  }
}

TEST(Pacer, AFeedWhoseRateVariesKeepsNothingWaitingAndEachPcrLeadsItsDatagram) {
  const Feed feed = feed_at(std::nullopt);
  Pacer pacer({});
  for (const Frame& frame : feed) {
    const LocalTime due{frame.capture.time_since_epoch()};
    const Datagrams sent = pacer.cut(frame, due);
    ASSERT_TRUE(bytes_of_all(sent) == frame.bytes);
    EXPECT_EQ(sent.front().due, due);
    for (const Pacer::Datagram& datagram : sent) {
      ts::for_each_packet(ByteView(datagram.bytes).subspan(ts::kPacketBytes),
                          [](const ts::Packet& packet) { EXPECT_FALSE(packet.pcr()); });
    }
  }
}

TEST(Pacer, WhereTheRateVariesItSendsWhatAnUnpacedTwinDoes) {
  Feed feed;
  Marker marker;
  // The first picture looks as if the rate were constant.
  ts::TestStream padded = stream_at(8e6);
  ts::TestStream stream = stream_at(std::nullopt);
  extend(feed, marker, padded, 1);
  extend(feed, marker, stream, 200);
  Pacer pacer({.is_rtp = true});
  RtpNumbering unpaced(kRtpPayloadBytes);
  for (const Frame& frame : feed) {
    const Datagrams sent = pacer.cut(frame, {});
    if (frame.number < 20) continue;
    ASSERT_EQ(sent.size(), datagrams_for(frame.bytes.size()));
    for (size_t i = 0; i < sent.size(); ++i) {
      ASSERT_EQ(sent[i].header, unpaced.header(frame, i * kRtpPayloadBytes));
    }
  }
}

TEST(Pacer, NumbersRunOnThroughPausesAndChangesOfRateAndALateTwinAgrees) {
  Feed feed;
  Marker marker;
  ts::TestStream stream = stream_at(8e6);
  for (const Duration pause : {0ms, 90ms, 150ms, 900ms}) extend(feed, marker, stream, 31, pause);
  ts::TestStream varying = stream_at(std::nullopt);
  extend(feed, marker, varying, 200);
  ts::TestStream slower = stream_at(3e6);
  extend(feed, marker, slower, 100);
  for (const size_t bytes : {752, 1316}) {
    const Datagrams sent = play(feed, {.datagram_bytes = bytes, .is_rtp = true});
    EXPECT_TRUE(bytes_of_all(sent) == bytes_of_all(feed));
    if (bytes != kRtpPayloadBytes) continue;
    EXPECT_TRUE(counts_by_ones(sent));
    EXPECT_TRUE(
        std::ranges::is_sorted(sent, {}, [](const auto& one) { return header_of(one).stamp; }));
    EXPECT_EQ(count_short({sent.end() - 200, sent.end()}), 0);
    EXPECT_EQ(play(feed, {.is_rtp = true}, 0, feed.size() - 5).back().header, sent.back().header);
  }
}

TEST(Pacer, FillerKeepsTheRateAndTheNumbersThroughAGap) {
  const Feed feed = feed_at(8e6);
  const Datagrams whole = play(feed, {.is_rtp = true});
  const Datagrams sent = play(feed, {.is_rtp = true, .fills = true}, 100, 200);
  ASSERT_EQ(sent.size(), whole.size());
  EXPECT_EQ(count_short(sent), 0);
  size_t fillers = 0;
  for (size_t i = 0; i + 1 < sent.size(); ++i) {
    ASSERT_EQ(header_of(sent[i]).sequence, header_of(whole[i]).sequence);
    ASSERT_NEAR(header_of(sent[i]).stamp, header_of(whole[i]).stamp, 4);
    ASSERT_NEAR(to_ms(sent[i].due - whole[i].due), 5, 6);
    if (sent[i].bytes == whole[i].bytes) continue;
    ++fillers;
    ts::for_each_packet(sent[i].bytes, [&](const ts::Packet& packet) {
      EXPECT_TRUE(packet.pid() == ts::kNullPid ||
                  text_of(whole[i].bytes).find(text_of(packet.bytes())) != std::string::npos);
    });
  }
  EXPECT_GT(fillers, 50);
}

TEST(Pacer, AfterFillingAPauseOfTheEncoderItCountsOnAndLosesNothing) {
  Feed feed;
  Marker marker;
  ts::TestStream stream = stream_at(8e6);
  for (const Duration pause : {0s, 1s}) extend(feed, marker, stream, 50, pause);
  const Datagrams sent = play(feed, {.is_rtp = true, .fills = true});
  EXPECT_TRUE(counts_by_ones(sent));
  EXPECT_EQ(count_short(sent), 0);
  EXPECT_NEAR(sent.size(), play(feed, {}).size() + (8e6 / 8 / 1316), 10);
  EXPECT_TRUE(text_of(bytes_of_all(sent))
                  .ends_with(text_of(bytes_of_all(Feed(feed.begin() + 50, feed.end())))));
}

TEST(ConstantRate, SurvivesAnUnseenLossAndASourceThatStartsLateComesToAgree) {
  Marker first;
  Marker second;
  ts::TestStream stream = stream_at(8e6);
  for (FrameNumber number = 1; number < 200; ++number) {
    const Duration begins = stream.time();
    Frame frame{.number = number, .capture = FeedTime{begins}, .bytes = stream.next_frame()};
    frame.traits.span = stream.time() - begins;
    if (number == 50) frame.bytes.erase(frame.bytes.end() - kRtpPayloadBytes, frame.bytes.end());
    Frame copy = frame;
    first.add(frame);
    first.mark(frame);
    ASSERT_TRUE(marks_of(frame).value().pace);
    if (number < 100) continue;
    second.add(copy);
    second.mark(copy);
    if (number > 105) second.hear(first.news(), true);
    if (number < 110) continue;
    first.hear(second.news(), true);
    ASSERT_EQ(copy.first_packet, frame.first_packet);
    ASSERT_EQ(marks_of(copy).value().pace.value().stamp,
              marks_of(frame).value().pace.value().stamp);
  }
}

}  // namespace
}  // namespace lockstep
