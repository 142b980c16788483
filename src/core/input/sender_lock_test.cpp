#include "core/input/sender_lock.h"

#include <gmock/gmock.h>

#include "core/base/codec.h"
#include "core/input/rtp.h"
#include "core/ts/test_stream.h"

namespace lockstep::io {
namespace {

class Senders : public testing::Test {
 protected:
  /// Each letter is a datagram from that sender, 100 ms after the last; capitals send junk.
  std::string hear(std::string_view senders) {
    for (const char sender : senders) {
      now_ += 100ms;
      lock_.advance(now_);
      Bytes bytes(1316, std::isupper(sender) != 0 ? 0 : ts::kSyncByte);
      bytes.back() = sender;
      if (sender != ' ') lock_.add(Address::v4(1, sender), {.arrived = now_, .bytes = bytes});
    }
    return got_;
  }

  LocalTime now_{};
  std::string got_;
  SenderLock lock_{[this](const Chunk& chunk) {
    got_ += std::string(chunk.join == Join::kNewSender ? "!" : "") +
            (chunk.join == Join::kAfterLoss ? "?" : "") + static_cast<char>(chunk.bytes.back());
  }};
};

TEST_F(Senders, ASecondOneIsIgnoredAndNamed) {
  EXPECT_EQ(hear("abababa"), "!aaaa");
  EXPECT_THAT(lock_.take_warning().value(), testing::HasSubstr("0.0.0.1:98"));
}

TEST_F(Senders, AnEncoderThatRestartsAtOnceLosesNothing) {
  EXPECT_EQ(hear("aabbbbb"), "!aa!bbbbb");
  EXPECT_FALSE(lock_.take_warning());
}

TEST_F(Senders, WhatTheKernelDroppedIsHeldAgainstTheOneThatIsCarried) {
  hear("aa");
  lock_.note_loss();
  EXPECT_EQ(hear("baa"), "!aa?aa");
}

TEST_F(Senders, ReportsFromTheEncodersOtherPortAreNoSecondSender) {
  Bytes report{0x80, 200, 0, 6};
  report.resize(28);
  for (int round = 0; round < 3; ++round) {
    lock_.add(Address::v4(1, 'r'), {.arrived = now_, .bytes = report});
    hear("a");
  }
  EXPECT_EQ(got_, "!aaa");
  EXPECT_FALSE(lock_.take_warning());
}

TEST_F(Senders, JunkNeverKeepsOutTheEncoder) { EXPECT_EQ(hear("XXaXaXa"), "!XX!aaa"); }

/// A stream whose datagrams are cut by frame, sent at 60 frames a second.
class RealSenders : public testing::Test {
 protected:
  void send(std::uint16_t port, const Bytes& bytes) {
    lock_.add(Address::v4(1, port), {.arrived = now_, .bytes = bytes, .may_hide_loss = true});
  }
  void play(std::uint16_t port, ts::TestStream& stream, int frames,
            std::optional<std::uint32_t> rtp_source = {}, size_t size = 1316) {
    for (const Bytes& frame : stream.frames(frames)) {
      for (size_t at = 0; at < frame.size(); at += size) {
        const RtpHeader header = rtp_header(sequence_++, 0, rtp_source.value_or(0));
        Bytes bytes(header.begin(), rtp_source ? header.end() : header.begin());
        Writer(bytes).raw(ByteView(frame).subspan(at, std::min(size, frame.size() - at)));
        Writer(sent_).raw(bytes);
        send(port, bytes);
      }
      lock_.advance(now_ += Duration{1s} / 60);
    }
  }

  LocalTime now_{};
  std::uint16_t sequence_ = 0;
  ts::TestStream stream_;
  Bytes sent_;
  Bytes got_;
  int new_senders_ = 0;
  SenderLock lock_{[this](const Chunk& chunk) {
    new_senders_ += chunk.join == Join::kNewSender ? 1 : 0;
    if (!text_of(chunk.bytes).starts_with("G?")) Writer(got_).raw(chunk.bytes);
  }};
};

TEST_F(RealSenders, JunkOfNoSizeKeepsOutTheEncoder) {
  for (const size_t size : {2, 40, 187, 250, 400}) {
    Bytes junk(size, '?');
    junk[0] = 'G';
    now_ += 1s;
    for (int round = 0; round < 10; ++round) {
      send(1, junk);
      play(2, stream_, round < 2 ? 0 : 6);
    }
    EXPECT_TRUE(got_ == sent_) << size;
  }
}

TEST_F(RealSenders, OneOfTinyDatagramsKeepsItsPlace) {
  for (int round = 0; round < 10; ++round) {
    play(2, stream_, 6, {}, 100);
    send(1, {'G', '?'});
  }
  EXPECT_EQ(new_senders_, 1);
}

TEST_F(RealSenders, AStreamThatGoesOnFromAnotherPortIsTheSameSender) {
  for (const auto source : {std::optional<std::uint32_t>(7), std::optional<std::uint32_t>()}) {
    new_senders_ = 0;
    lock_.release(Address::v4(1, 4));
    for (const std::uint16_t port : {2, 3, 4}) play(port, stream_, 31, source);
    EXPECT_TRUE(got_ == sent_);
    EXPECT_EQ(new_senders_, 1);
  }
}

TEST_F(RealSenders, AnotherStreamFromAnotherPortIsNot) {
  play(2, stream_, 31, 7);
  play(3, stream_, 31, 8);
  play(4, stream_, 31);
  ts::TestStream other({.seed = 2});
  play(5, other, 31);
  EXPECT_EQ(new_senders_, 4);
}

}  // namespace
}  // namespace lockstep::io
