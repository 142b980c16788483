#include <gmock/gmock.h>

#include "core/base/random.h"
#include "core/egress/rtp_numbering.h"
#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

using Headers = std::vector<io::RtpHeader>;

/// The sequence numbers wrap in the second frame.
std::vector<Frame> counted_frames() {
  std::vector<Frame> frames;
  DatagramNumber next = 65'500;
  for (Bytes& bytes : ts::TestStream({.picture_bytes = 9000, .keyframe_bytes = 40'000}).frames(9)) {
    const FeedTime capture{20ms * frames.size()};
    frames.push_back({.number = frames.size(),
                      .first_datagram = next,
                      .capture = capture,
                      .bytes = std::move(bytes)});
    next += datagrams_for(frames.back().bytes.size());
  }
  return frames;
}

Headers headers_of(RtpNumbering& numbering, const Frame& frame, size_t payload_bytes) {
  Headers headers;
  for (size_t at = 0; at < frame.bytes.size(); at += payload_bytes) {
    headers.push_back(numbering.header(frame, at));
  }
  return headers;
}

std::uint16_t sequence_of(const io::RtpHeader& header) {
  return io::parse_rtp(header).value().sequence;
}

TEST(RtpNumbering, DoesNotDependOnWhatTheEdgeSentBefore) {
  const std::vector<Frame> frames = counted_frames();
  RtpNumbering steady(kRtpPayloadBytes);
  RtpNumbering with_gaps(kRtpPayloadBytes);
  for (size_t i = 0; i < frames.size(); ++i) {
    const Headers expected = headers_of(steady, frames[i], kRtpPayloadBytes);
    RtpNumbering just_started(kRtpPayloadBytes);
    EXPECT_EQ(headers_of(just_started, frames[i], kRtpPayloadBytes), expected);
    if (i % 3 != 0) continue;
    EXPECT_EQ(headers_of(with_gaps, frames[i], kRtpPayloadBytes), expected);
  }
}

std::uint64_t stamp_of(const io::RtpHeader& header) {
  return ts::big_endian(ByteView(header).subspan(4, 4));
}

TEST(RtpNumbering, StampsAFrameWithItsTimeAndTheLatencyAndWraps) {
  const Frame frame{.stamp = UINT32_MAX - 89, .latency = 1200ms, .bytes = Bytes(3000)};
  RtpNumbering numbering(kRtpPayloadBytes);
  for (const io::RtpHeader& header : headers_of(numbering, frame, kRtpPayloadBytes)) {
    EXPECT_EQ(stamp_of(header), 1199 * 90);
  }
}

TEST(RtpNumbering, CountsOnWhileASourceCountsTooLowAndNeverStepsBack) {
  std::vector<Frame> frames = counted_frames();
  RtpNumbering steady(kRtpPayloadBytes);
  RtpNumbering misled(kRtpPayloadBytes);
  for (size_t i = 0; i < frames.size(); ++i) {
    frames[i].stamp = 9000;
    const Headers expected = headers_of(steady, frames[i], kRtpPayloadBytes);
    if (i == 3 || i == 4) {
      frames[i].first_datagram -= 1500;
      frames[i].stamp -= 100;
    }
    EXPECT_EQ(headers_of(misled, frames[i], kRtpPayloadBytes), expected);
  }
}

TEST(RtpNumbering, ACorrectionThatFallsJustShortIsNotCountedTwice) {
  std::vector<Frame> frames = counted_frames();
  RtpNumbering steady(kRtpPayloadBytes);
  RtpNumbering misled(kRtpPayloadBytes);
  for (size_t i = 0; i < frames.size(); ++i) {
    const Headers expected = headers_of(steady, frames[i], kRtpPayloadBytes);
    if (i == 3) frames[i].first_datagram -= 1500;
    if (i == 4) frames[i].first_datagram -= 3;
    EXPECT_EQ(headers_of(misled, frames[i], kRtpPayloadBytes), expected);
  }
}

TEST(RtpNumbering, KeepsTheHoleOfAMissedFrameWhileASourceCountsTooLow) {
  std::vector<Frame> frames = counted_frames();
  RtpNumbering steady(kRtpPayloadBytes);
  RtpNumbering with_gap(kRtpPayloadBytes);
  for (size_t i = 0; i < frames.size(); ++i) {
    if (i >= 3) frames[i].first_datagram -= 1500;
    const Headers expected = headers_of(steady, frames[i], kRtpPayloadBytes);
    if (i == 5) continue;
    EXPECT_EQ(headers_of(with_gap, frames[i], kRtpPayloadBytes), expected);
  }
}

TEST(RtpNumbering, LeavesAHoleOnlyForASkippedFrameAtAnySize) {
  const std::vector<Frame> frames = counted_frames();
  for (const size_t payload_bytes : {188, 1128, 1316, 8836}) {
    RtpNumbering numbering(payload_bytes);
    auto next = static_cast<std::uint16_t>(frames[0].first_datagram);
    for (size_t i = 0; i < frames.size(); ++i) {
      if (i == 5) {
        next += datagrams_for(frames[i].bytes.size());
        continue;
      }
      for (const io::RtpHeader& header : headers_of(numbering, frames[i], payload_bytes)) {
        ASSERT_EQ(sequence_of(header), next++) << payload_bytes;
      }
    }
  }
}

}  // namespace
}  // namespace lockstep
