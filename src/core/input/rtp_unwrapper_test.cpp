#include "core/input/rtp_unwrapper.h"

#include <gmock/gmock.h>

#include "core/base/random.h"
#include "core/ts/packet.h"

namespace lockstep::io {
namespace {

using testing::ElementsAre;

class Rtp : public testing::Test {
 protected:
  void send(std::initializer_list<int> sequences, std::uint32_t source = 7) {
    for (const int sequence : sequences) {
      const RtpHeader header = rtp_header(sequence, {}, source);
      Bytes datagram(header.size() + ts::kPacketBytes, ts::kSyncByte);
      std::ranges::copy(header, datagram.begin());
      datagram.back() = sequence;
      datagram[20] = content_;
      unwrapper_.add({.arrived = now_, .bytes = datagram, .join = std::exchange(join_, {})});
    }
  }

  Join join_ = Join::kFollows;
  LocalTime now_{5s};
  std::uint8_t content_ = 0;
  /// The low byte of each sequence number, after "?" for each loss, "#" for a new count and "!" for
  /// a new sender.
  std::string got_;
  RtpUnwrapper unwrapper_{[this](const Chunk& chunk) {
    got_ += std::string(chunk.join == Join::kNewSender ? "!" : "") +
            (chunk.join == Join::kRenumbered ? "#" : "") + std::string(chunk.lost, '?') +
            std::to_string(chunk.bytes.back()) + " ";
  }};
};

TEST_F(Rtp, RestoresTheOrderAcrossTheWrapAndDropsDuplicates) {
  send({65534, 0, 65535, 65535, 2, 2, 1});
  EXPECT_EQ(got_, "!254 255 0 1 2 ");
}

TEST_F(Rtp, ASlowerSenderOfTheSamePacketsGoesOnWhereTheLastStopped) {
  send({1, 2, 3});
  now_ += 2s;
  join_ = Join::kNewSender;
  send({1, 2, 3, 4, 5});
  join_ = Join::kNewSender;
  send({1, 2}, 8);
  EXPECT_EQ(got_, "!1 2 3 4 5 !1 2 ");
}

TEST_F(Rtp, GivesUpOnALostPacketAfterAMoment) {
  send({1, 3, 4});
  EXPECT_EQ(got_, "!1 ");
  unwrapper_.advance(unwrapper_.next_wake());
  send({2, 5});
  EXPECT_EQ(got_, "!1 ?3 4 5 ");
}

TEST_F(Rtp, TakesANewSourceOrAFreshCountForTheSameStream) {
  send({10, 11});
  send({3, 4}, 8);
  EXPECT_EQ(got_, "!10 11 ");
  unwrapper_.advance(unwrapper_.next_wake());
  now_ += 1s;
  send({0, 1}, 8);
  EXPECT_EQ(got_, "!10 11 #3 4 #0 1 ");
}

TEST_F(Rtp, AnOutageOfOverHalfTheNumbersIsNoFreshStart) {
  send({10});
  now_ += 1min;
  send({40'010, 40'011});
  EXPECT_EQ(got_, "!10 #74 75 ");
}

TEST_F(Rtp, ASecondStreamFromTheSameSocketIsIgnored) {
  for (int sequence = 0; sequence < 5; ++sequence) {
    send({sequence});
    now_ += 20ms;
    send({100 + sequence}, 8);
    now_ += 20ms;
  }
  EXPECT_EQ(got_, "!0 1 2 3 4 ");
}

TEST_F(Rtp, ACountThatJumpsOrGoesBackIsFollowedAsSoonAsItCanBeNoCopy) {
  send({2000, 0, 1});
  unwrapper_.advance(now_ + 100ms);
  send({10'000, 10'001});
  unwrapper_.advance(now_ + 100ms);
  ++content_;
  send({10'000, 10'001});
  EXPECT_EQ(got_, "!208 #0 1 #16 17 #16 17 ");
}

TEST_F(Rtp, ASlowPathBesideAFastOneChangesNothingEvenWhenTheFastOneDies) {
  // The second is 200 Mbps, at which a copy's number can look like one that is still to come.
  for (const Duration apart : {Duration{10ms}, Duration{50us}}) {
    const int lag = static_cast<int>((apart > 1ms ? 8s : 2s) / apart);
    const int joined = apart > 1ms ? lag : 0;
    const auto source = static_cast<std::uint32_t>(lag);
    std::string expected = got_ + (got_.empty() ? "!" : "#");
    for (int number = joined; number < 5 * lag; ++number, now_ += apart) {
      if (number < 3 * lag) send({number}, source);
      if (number >= lag) send({number - lag}, source);
      if (number < 4 * lag) expected += std::to_string(number % 256) + " ";
    }
    EXPECT_TRUE(got_ == expected) << "at a lag of " << lag << " packets";
    now_ += 1s;
  }
}

TEST_F(Rtp, WhatASlowPathStillBringsOfAnOldCountChangesNothing) {
  constexpr int kLag = 200;
  for (const int afresh_from : {0, 900, 20'000}) {
    const auto send_nth = [&](int nth) {
      content_ = nth / 1000;
      send({nth < 1000 ? nth : afresh_from + nth - 1000}, afresh_from);
    };
    std::string expected = got_ + (got_.empty() ? "!" : "#");
    for (int nth = 0; nth < 1500; ++nth, now_ += 10ms) {
      send_nth(nth);
      if (nth >= kLag) send_nth(nth - kLag);
      expected += nth == 1000 ? "#" : "";
      expected += std::to_string((nth < 1000 ? nth : afresh_from + nth - 1000) % 256) + " ";
    }
    EXPECT_TRUE(got_ == expected) << "afresh from " << afresh_from;
    now_ += 1s;
  }
}

TEST_F(Rtp, RepairPacketsOnTheSamePortAreIgnored) {
  // The sum of an odd number of payloads looks like one.
  Bytes repair(1328, ts::kSyncByte);
  repair[0] = 0x80;
  repair[1] = 96;
  send({1});
  unwrapper_.add({.arrived = now_, .bytes = repair});
  send({2});
  EXPECT_EQ(got_, "!1 2 ");
  EXPECT_EQ(unwrapper_.next_wake(), kNever);
}

TEST_F(Rtp, RtcpOnTheSamePortDoesNotPassTheSenderOffAsRaw) {
  Bytes report(28);
  report[0] = 0x80;
  report[1] = 200;
  unwrapper_.add({.arrived = now_, .bytes = report, .join = Join::kNewSender});
  got_.clear();
  send({1, 3, 2});
  now_ += 1s;
  unwrapper_.add({.arrived = now_, .bytes = report});
  send({5, 4});
  EXPECT_EQ(got_, "!1 2 3 4 5 ");
}

TEST_F(Rtp, AScrapOfARawStreamIsNotTakenForIt) {
  const RtpHeader header = rtp_header(1, {}, 7);
  Bytes scrap(header.begin(), header.end());
  scrap.resize(100, ts::kSyncByte);
  unwrapper_.add({.arrived = now_, .bytes = scrap});
  unwrapper_.add({.arrived = now_, .bytes = Bytes(100, 5)});
  EXPECT_EQ(got_, "71 5 ");
}

TEST(RtpHeaders, ContributorsExtensionsAndPaddingAreStripped) {
  const Bytes datagram{0xb1, 33,   1,    2, 0, 0, 0, 0, 0, 0,    0, 9, 1, 1, 1,
                       1,    0xbe, 0xde, 0, 1, 2, 2, 2, 2, 0x47, 5, 0, 0, 3};
  const RtpPacket packet = parse_rtp(datagram).value();
  EXPECT_EQ(packet.sequence, 0x102);
  EXPECT_EQ(packet.source, 9);
  EXPECT_THAT(Bytes(packet.payload.begin(), packet.payload.end()), ElementsAre(0x47, 5));
}

TEST(RtpHeaders, APayloadNeverLiesOutsideItsDatagram) {
  Random random(1);
  int parsed = 0;
  for (int i = 0; i < 100'000; ++i) {
    Bytes datagram(random.below(100));
    for (std::uint8_t& byte : datagram) byte = random.chance(0.5) ? 0 : random.next();
    if (const std::optional<RtpPacket> packet = parse_rtp(datagram)) {
      ++parsed;
      ASSERT_LE(packet->payload.data() + packet->payload.size(), datagram.data() + datagram.size());
    }
  }
  EXPECT_GT(parsed, 1000);
}

}  // namespace
}  // namespace lockstep::io
