#include "core/input/sender_lock.h"

#include <gmock/gmock.h>

#include "core/ts/packet.h"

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

}  // namespace
}  // namespace lockstep::io
