#include "core/input/stream_health.h"

#include <gmock/gmock.h>

#include "core/ts/test_stream.h"

namespace lockstep::io {
namespace {

using Counts = std::map<std::string_view, std::uint64_t>;
using ts::kPacketBytes;
using ts::TestStream;

class Health : public testing::Test {
 protected:
  Counts errors() const {
    StreamHealth health;
    LocalTime now{};
    for (const Bytes& frame : frames_) health.add(now += Duration{1s} / 60, frame);
    Counts counts;
    for (size_t kind = 0; kind < kStreamErrorNames.size(); ++kind) {
      if (health.errors()[kind] > 0) counts[kStreamErrorNames[kind]] = health.errors()[kind];
    }
    return counts;
  }

  /// Changes that PID's packets in that many frames from the hundredth on.
  void change(ts::Pid pid, size_t count, const std::function<void(MutableBytes)>& how) {
    for (Bytes& frame : std::span(frames_).subspan(100, count)) {
      for (MutableBytes rest = frame; !rest.empty(); rest = rest.subspan(kPacketBytes)) {
        if (ts::Packet(rest).pid() == pid) how(rest.first(kPacketBytes));
      }
    }
  }
  static void make_null(MutableBytes packet) { packet[1] = 0x1f, packet[2] = 0xff; }

  std::vector<Bytes> frames_ = TestStream({.picture_bytes = 1000}).frames(600);
};

TEST_F(Health, ASoundStreamHasNoErrorsEvenAtTheWrapOrWithARepeatedPacket) {
  frames_ = TestStream({.first_dts = ts::kTickWrap, .mux_bps = 6e6}).frames(600);
  const Bytes first(frames_[9].begin(), frames_[9].begin() + kPacketBytes);
  frames_[9] = ts::joined({first, frames_[9]});
  EXPECT_EQ(errors(), Counts{});
}

TEST_F(Health, OneBadSyncByteKeepsTheLockAndTwoLoseIt) {
  frames_[10][kPacketBytes] = 0;
  frames_[20][kPacketBytes] = frames_[20][2 * kPacketBytes] = 0;
  EXPECT_EQ(errors(), (Counts{{"sync_byte", 2}, {"sync_loss", 1}, {"continuity", 2}}));
}

TEST_F(Health, CountsAbsentTables) {
  change(ts::kPatPid, 40, make_null);
  change(TestStream::kPmtPid, 70, make_null);
  EXPECT_EQ(errors(), (Counts{{"pat", 1}, {"pmt", 2}, {"continuity", 2}}));
}

TEST_F(Health, CountsAbsentAudioButNotAbsentData) {
  change(TestStream::kAudioPid, 500, make_null);
  change(TestStream::kPrivatePid, 500, make_null);
  EXPECT_EQ(errors(), (Counts{{"pid", 1}}));
}

TEST_F(Health, CountsBadCrcsScrambledTablesAndTheErrorBit) {
  change(ts::kPatPid, 6, [](MutableBytes packet) { ++packet[14]; });
  change(TestStream::kPmtPid, 6, [](MutableBytes packet) { packet[3] |= 0x80U; });
  frames_[300][kPacketBytes + 1] |= 0x80U;
  EXPECT_EQ(errors(), (Counts{{"crc", 1}, {"pmt", 2}, {"transport", 1}, {"continuity", 1}}));
}

TEST_F(Health, CountsLatePcrsAndJumpsThatAreNotAnnounced) {
  change(0x100, 10, [](MutableBytes packet) {
    if (ts::Packet(packet).pcr()) packet[5] = 0;
  });
  ++frames_[300][6];
  ++frames_[400][6];
  frames_[400][5] |= 0x80U;
  frames_[401][5] |= 0x80U;
  EXPECT_EQ(errors(), (Counts{{"pcr_repetition", 1}, {"pcr_discontinuity", 3}}));
}

}  // namespace
}  // namespace lockstep::io
