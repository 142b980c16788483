#include <gmock/gmock.h>

#include "core/base/random.h"
#include "core/egress/pacing.h"
#include "core/egress/rtp_numbering.h"
#include "core/marks/rtp_phase.h"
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
    frames.push_back({.first_datagram = next, .capture = capture, .bytes = std::move(bytes)});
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

TEST(RtpNumbering, StampsAFrameWithItsDeadlineAt90kHz) {
  const Frame frame{.capture = FeedTime{10s}, .latency = 1200ms, .bytes = Bytes(3000)};
  RtpNumbering numbering(kRtpPayloadBytes);
  for (const io::RtpHeader& header : headers_of(numbering, frame, kRtpPayloadBytes)) {
    EXPECT_EQ(ts::big_endian(ByteView(header).subspan(4, 4)), 11'200 * 90);
  }
}

TEST(RtpNumbering, TheTimeStampWraps) {
  EXPECT_EQ(rtp_stamp({.capture = FeedTime{47'721s}}), 47'721ULL * 90'000);
  EXPECT_EQ(rtp_stamp({.capture = FeedTime{47'722s}}), (47'722ULL * 90'000) - (1ULL << 32U));
}

TEST(RtpNumbering, StampsStayWithTheDeadlineHoweverTheEncoderStrays) {
  ts::TestStream stream({.picture_bytes = 200, .keyframe_bytes = 200});
  Random random(1);
  RtpPhase phase;
  for (int i = 0; i < 900; ++i) {
    const bool strays = i >= 300 && i < 600;
    const Duration stray = strays ? from_ms(random.between(0, 300)) : 0ms;
    // The encoder's clock is 100 ppm slow.
    Frame frame{.capture = FeedTime{(stream.time() * 10'001 / 10'000) + stray}, .latency = 1200ms};
    frame.bytes = stream.next_frame();
    frame.rtp_phase = phase = next_rtp_phase(phase, frame);
    const double off_ms = (rtp_stamp(frame) / 90.0) - to_ms(frame.deadline().time_since_epoch());
    const bool has_settled = !strays && i % 600 >= 200;
    ASSERT_LT(std::abs(off_ms), has_settled ? 0.32 : 1.5) << i;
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

/// How far apart the PCRs of a paced, constant-rate feed are from their own times.
double pcr_jitter_ms(double bps, Cuts cuts) {
  ts::TestStream stream({.picture_bytes = 1000, .keyframe_bytes = 9000, .mux_bps = bps});
  std::vector<double> offsets_ms;
  for (int i = 0; i < 300; ++i) {
    const Duration due = stream.time();
    Frame frame{.bytes = stream.next_frame()};
    frame.traits.span = stream.time() - due;
    for (size_t at = 0; at < frame.bytes.size();) {
      const Slice slice = paced_slice(frame, at, 1316, cuts);
      ts::for_each_packet(ByteView(frame.bytes).subspan(at, slice.bytes), [&](const auto& packet) {
        if (packet.pcr())
          offsets_ms.push_back(to_ms(due + slice.delay - ts::to_duration(*packet.pcr())));
      });
      at += slice.bytes;
    }
  }
  EXPECT_GT(offsets_ms.size(), 100);
  return std::ranges::max(offsets_ms) - std::ranges::min(offsets_ms);
}

TEST(Pacing, PutsEachPcrOfAConstantRateFeedOnTime) {
  for (const double bps : {1e6, 8e6}) EXPECT_LT(pcr_jitter_ms(bps, Cuts::kBeforeEachPcr), 0.001);
}

TEST(Pacing, WithEvenCutsAPcrIsEarlyByLessThanOneDatagram) {
  for (const double bps : {1e6, 8e6}) EXPECT_LT(pcr_jitter_ms(bps, Cuts::kEven), 1316 * 8e3 / bps);
}

}  // namespace
}  // namespace lockstep
