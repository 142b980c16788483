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
    for (const Bytes& frame : frames_) {
      now += Duration{1s} / 60;
      const bool is_held = now.time_since_epoch() % 2s < held_back_;
      health.add(is_held ? now - (now.time_since_epoch() % 2s) + held_back_ : now, frame);
    }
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

  /// A section with a CRC, which is right or not.
  void add_table(size_t frame, ts::Pid pid, std::uint8_t table, ByteView body, bool is_sound = true,
                 std::uint8_t syntax = 0xb0) {
    Bytes section{table, syntax, static_cast<std::uint8_t>(body.size() + 4)};
    section.insert(section.end(), body.begin(), body.end());
    const std::uint32_t crc = ts::section_crc(section) + (is_sound ? 0 : 1);
    for (const unsigned shift : {24, 16, 8, 0}) section.push_back(crc >> shift);
    ts::append_section(frames_[frame], pid, counters_[pid], section);
  }
  /// Replaces the PMTs from that frame on with one that lists the video and one more stream.
  void list_stream(size_t from, std::uint8_t type, ts::Pid pid, std::string_view descriptors) {
    Bytes body{0, 3, 0xc1, 0, 0, 0xe1, 0, 0xf0, 0, 0x1b, 0xe1, 0, 0xf0, 0, type};
    for (const unsigned byte : {0xe0U | (pid >> 8U), pid & 0xffU, 0xf0U}) body.push_back(byte);
    body.push_back(descriptors.size());
    body.insert(body.end(), descriptors.begin(), descriptors.end());
    counters_[TestStream::kPmtPid] = 0;
    for (size_t frame = 0; frame < frames_.size(); ++frame) {
      for (MutableBytes rest = frames_[frame]; !rest.empty(); rest = rest.subspan(kPacketBytes)) {
        if (ts::Packet(rest).pid() != TestStream::kPmtPid) continue;
        if (frame < from) ++counters_[TestStream::kPmtPid];
        if (frame >= from) make_null(rest);
      }
      if (frame >= from && frame % 6 == 0) add_table(frame, TestStream::kPmtPid, 2, body);
    }
  }

  /// The network delivers nothing for this long, every 2 s.
  Duration held_back_{};
  std::map<ts::Pid, unsigned> counters_;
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
  EXPECT_EQ(errors(), (Counts{{"sync_byte", 3}, {"sync_loss", 1}, {"continuity", 2}}));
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
  EXPECT_EQ(errors(), (Counts{{"crc", 1}, {"pmt", 2}, {"transport", 1}, {"cat", 1}}));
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

TEST_F(Health, ANetworkThatHoldsPacketsBackIsNoFaultInTheStream) {
  for (held_back_ = 50ms; held_back_ < 1500ms; held_back_ += 50ms) {
    EXPECT_EQ(errors(), Counts{}) << to_ms(held_back_);
  }
}

TEST_F(Health, AbsentSoundCountsHoweverItIsSignalledUnlessItMayRest) {
  using namespace std::string_view_literals;
  const std::vector<Bytes> whole = frames_;
  const std::vector<std::tuple<std::uint8_t, std::string_view, bool>> cases{
      {0x06, "\x6a\1\0"sv, true},
      {0x06, "\x7a\1\0"sv, true},
      {0x06, "\x7b\0"sv, true},
      {0x06, "\x7f\1\x15"sv, true},
      {0x06, "\5\4BSSD"sv, true},
      {0x06, "\x0a\4eng\0\5\4Opus"sv, true},
      {0x1c, ""sv, true},
      {0x81, ""sv, true},
      {0x03, "\x0a\4eng\3"sv, false},
      {0x06, "\x59\0"sv, false},
      {0x06, "\x56\0"sv, false},
      {0x06, "\5\4KLVA"sv, false},
      {0x86, ""sv, false}};
  for (const auto& [type, descriptors, counts] : cases) {
    frames_ = whole;
    list_stream(0, type, 0x200, descriptors);
    EXPECT_EQ(errors(), (counts ? Counts{{"pid", 1}} : Counts{})) << int{type} << descriptors;
  }
}

TEST_F(Health, AStreamIsWaitedForFromWhenItIsListed) {
  change(TestStream::kPrivatePid, 500, make_null);
  list_stream(480, 0x03, TestStream::kPrivatePid, "");
  EXPECT_EQ(errors(), Counts{});
}

TEST_F(Health, CountsTheCrcOfEachTableThatTheStandardNamesAndOfNoOther) {
  const Bytes body(9, 1);
  for (const auto& [pid, table] : std::vector<std::pair<ts::Pid, std::uint8_t>>{
           {0x01, 0x01}, {0x10, 0x40}, {0x11, 0x42}, {0x11, 0x4a}, {0x12, 0x4e}, {0x12, 0x6f}}) {
    add_table(50, pid, table, body);
    add_table(50, pid, table, body, false);
  }
  // The TOT has a CRC though its header says that it has none. The TDT and stuffing have none.
  add_table(50, 0x14, 0x73, body, true, 0x70);
  add_table(60, 0x14, 0x73, body, false, 0x70);
  add_table(70, 0x14, 0x70, Bytes(1), false, 0x70);
  add_table(70, 0x11, 0x72, body, false);
  EXPECT_EQ(errors(), (Counts{{"crc", 7}}));
}

TEST_F(Health, ScramblingNeedsACatAndTheCatsPidCarriesNothingElse) {
  change(TestStream::kAudioPid, 300, [](MutableBytes packet) { packet[3] |= 0x80U; });
  EXPECT_EQ(errors(), (Counts{{"cat", 1}}));
  add_table(120, 0x01, 0x01, Bytes(5));
  EXPECT_EQ(errors(), Counts{});
  add_table(130, 0x01, 0x42, Bytes(5));
  EXPECT_EQ(errors(), (Counts{{"cat", 1}}));
}

TEST_F(Health, CountsStampsAndPcrsThatStop) {
  change(TestStream::kAudioPid, 60, [](MutableBytes packet) {
    if (ts::Packet(packet).starts_unit()) packet[4 + 7] = 0;
  });
  change(0x100, 500, [](MutableBytes packet) {
    if (ts::Packet(packet).pcr()) packet[5] = 0;
  });
  EXPECT_EQ(errors(), (Counts{{"pts", 1}, {"pcr_repetition", 1}}));
}

TEST_F(Health, ARepeatedCounterWithAnotherPayloadIsALossAndSoIsAThirdCopy) {
  const Bytes copy(frames_[9].begin(), frames_[9].begin() + kPacketBytes);
  frames_[9] = ts::joined({copy, copy, frames_[9]});
  frames_[30].erase(frames_[30].begin() + kPacketBytes, frames_[30].begin() + (16 * kPacketBytes));
  EXPECT_EQ(errors().at("continuity"), 2);
}

TEST_F(Health, AStreamThatTurnsToJunkHasLostItsLockAndNothingElse) {
  for (Bytes& frame : std::span(frames_).subspan(100)) std::ranges::fill(frame, 0x55);
  EXPECT_EQ(errors(), (Counts{{"sync_byte", 2}, {"sync_loss", 1}}));
}

}  // namespace
}  // namespace lockstep::io
