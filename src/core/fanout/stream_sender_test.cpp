#include "core/fanout/stream_sender.h"

#include <gmock/gmock.h>

#include "core/feed/test_feed.h"

namespace lockstep {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// A sender with ten symbols due at 1,200 ms, and a child 380 ms away.
class StreamSenderTest : public testing::Test {
 protected:
  struct Sent {
    /// Counted from the stream's start.
    std::vector<Seq> symbols;
    std::vector<std::vector<Seq>> parity;
  };

  StreamSenderTest() {
    child.dialling = {parent.address};
    network.run_for(1s);
    add_frame(11'000);
  }

  void add_frame(size_t size, bool keyframe = false) {
    size_t at = feed.symbols.size();
    feed.add_frame(size, keyframe);
    for (; at < feed.symbols.size(); ++at) stream.append(feed.symbols[at]);
  }

  Sent send_at(Duration age) {
    const SendTurn turn{parent.links, counters, network.now, test::TestFeed::kStart + age};
    Outlet outlet(turn, Path{child.id()}, last_number, allowance);
    sender.send(stream, service, outlet);
    network.run_for(50ms);

    Sent sent;
    for (const Bytes& message : std::exchange(child.messages, {})) {
      Reader reader(message);
      const auto type = reader.take<FeedMessage>();
      const Seq seq = reader.take<DataHead>().seq.nearest_to(kFirstCount) - kFirstCount;
      if (type == FeedMessage::kData) {
        sent.symbols.push_back(seq);
      } else {
        reader.take<std::uint8_t>();
        sent.parity.push_back(read_members(reader, seq));
      }
    }
    return sent;
  }

  void report(std::vector<Seq> missing, LinkNumber settled, Seq end = 10,
              Duration sent_before = -1s) {
    for (Seq& seq : missing) seq += kFirstCount;
    sender.handle_report(stream, report_losses(stream.tag(), missing, kFirstCount + end)[0],
                         {settled, test::TestFeed::kStart + sent_before});
  }

  test::TestNetwork network;
  test::LinkHost parent{network, "parent"};
  test::LinkHost child{network, "child", Role::kEdge};
  test::TestFeed feed;
  test::FrameLog log;
  Stream stream{feed.signed_epoch, log};
  StreamSender sender{stream};
  Service service{.terms = {.stripe = kWholeFeed,
                            .last_lead = Millis16{220},
                            .useless_lead = Millis16{185},
                            .round_trip = Millis16{380}}};
  double allowance = 1e9;
  SendCounters counters;
  LinkNumber last_number = 0;
};

TEST_F(StreamSenderTest, ALossIsResentOnceHoweverOftenItIsReported) {
  EXPECT_EQ(send_at(0ms).symbols.size(), 10);
  report({3}, 10);
  EXPECT_THAT(send_at(390ms).symbols, ElementsAre(3));
  report({3}, 10);
  EXPECT_THAT(send_at(400ms).symbols, IsEmpty());
  report({3}, 11);
  EXPECT_THAT(send_at(780ms).symbols, ElementsAre(3));
}

TEST_F(StreamSenderTest, ALostTailIsResentThoughTheChildCannotNameIt) {
  send_at(0ms);
  report({}, 10, 8);
  EXPECT_THAT(send_at(390ms).symbols, ElementsAre(8, 9));
}

TEST_F(StreamSenderTest, WhatIsConfirmedInTimeNeedsNoParity) {
  send_at(0ms);
  report({}, 10);
  EXPECT_THAT(send_at(990ms).parity, IsEmpty());
}

TEST_F(StreamSenderTest, TheLastRoundIsGuardedAsOneGroupSizedForABurst) {
  send_at(0ms);
  report({2, 7}, 10);
  EXPECT_THAT(send_at(780ms).parity, IsEmpty());
  const Sent last_chance = send_at(980ms);
  ASSERT_EQ(last_chance.parity.size(), 7);
  EXPECT_THAT(last_chance.parity, testing::Each(ElementsAre(2, 7)));
}

TEST_F(StreamSenderTest, WhatWasSentIntoADropoutIsResentAtTheFirstWordAfterIt) {
  send_at(0ms);
  report({}, 0, 0);
  EXPECT_THAT(send_at(500ms).symbols, IsEmpty());
  report({}, 0, 0, 100ms);
  EXPECT_EQ(send_at(510ms).symbols.size(), 10);
}

TEST_F(StreamSenderTest, AReserveAddsALittleParityEarlyAndKeepsTheLastRound) {
  service.terms.reserve_lead = Millis16{710};
  service.terms.loss_percent = 10;
  send_at(0ms);
  report({2}, 10);
  send_at(390ms);
  EXPECT_THAT(send_at(490ms).parity, ElementsAre(ElementsAre(2)));
  report({2}, last_number);
  EXPECT_THAT(send_at(880ms).symbols, ElementsAre(2));
  EXPECT_EQ(send_at(980ms).parity.size(), 5);
}

TEST_F(StreamSenderTest, ALossIsLeftToTheParityThatIsOnItsWay) {
  service.terms.reserve_lead = Millis16{1000};
  service.terms.loss_percent = 10;
  send_at(0ms);
  const size_t rows = send_at(200ms).parity.size();
  ASSERT_GE(rows, 2);
  report({2, 7}, 10);
  EXPECT_THAT(send_at(390ms).symbols, IsEmpty());
  report({2}, 10 + rows);
  EXPECT_THAT(send_at(590ms).symbols, ElementsAre(2));
}

TEST_F(StreamSenderTest, EarlyParityAlsoCoversOlderSymbolsThatAreNotConfirmed) {
  service.terms.reserve_lead = Millis16{1000};
  service.terms.loss_percent = 10;
  send_at(0ms);
  send_at(200ms);
  add_frame(2000);
  send_at(201ms);
  EXPECT_THAT(send_at(230ms).parity, testing::Contains(testing::SizeIs(12)));
}

TEST_F(StreamSenderTest, ALinkThatIsBehindSendsSymbolsInPlaceOfEarlyParity) {
  service.terms.reserve_lead = Millis16{1000};
  service.byte_time = 8.0s / 1e6;
  send_at(0ms);
  add_frame(11'000);
  const Sent sent = send_at(200ms);
  EXPECT_THAT(sent.parity, IsEmpty());
  EXPECT_EQ(sent.symbols.size(), 10);
}

TEST_F(StreamSenderTest, ALinkWithLittleHeadroomRationsItsParity) {
  service.headroom = 1.3;
  service.terms.last_lead = Millis16{1190};
  size_t symbols = 0;
  size_t rows = 0;
  for (int frame = 0; frame < 100; ++frame) {
    const Sent sent = send_at(frame * 20ms);
    symbols += sent.symbols.size();
    rows += sent.parity.size();
    add_frame(11'000);
  }
  EXPECT_EQ(symbols, 1000);
  EXPECT_GT(rows, symbols / 10);
  EXPECT_LT(rows, (symbols / 4) + kMaxParityRows);
}

TEST_F(StreamSenderTest, FramesDueBeforeTheChildStartsAreLeftOut) {
  service.terms.useless_lead = Millis16{800};
  add_frame(2000);
  EXPECT_THAT(send_at(410ms).symbols, ElementsAre(10, 11));
  add_frame(2000);
  service.terms.useless_lead = Millis16{710};
  EXPECT_THAT(send_at(500ms).symbols, ElementsAre(12, 13));
}

TEST_F(StreamSenderTest, NothingIsSentThatCannotArriveInTime) {
  send_at(0ms);
  report({3}, 10);
  const Sent sent = send_at(1020ms);
  EXPECT_THAT(sent.symbols, IsEmpty());
  EXPECT_THAT(sent.parity, IsEmpty());
}

TEST_F(StreamSenderTest, ABackupSendsWhatIsStillLackingAtItsLead) {
  service.terms.stripe = {};
  service.terms.fill_lead = Millis16{700};
  report({2, 4}, 0, 8);
  EXPECT_THAT(send_at(100ms).symbols, IsEmpty());
  report({4}, 0, 9);
  EXPECT_THAT(send_at(500ms).symbols, ElementsAre(4, 9));
}

TEST_F(StreamSenderTest, TwoStripesSplitTheFeedAndCoverForEachOther) {
  service.terms.stripe = {0, Stripe::kWhole / 2};
  service.terms.fill_lead = Millis16{700};
  EXPECT_EQ(send_at(0ms).symbols.size(), 5);
  report({}, 0, 0);
  const Sent rest = send_at(500ms);
  EXPECT_EQ(rest.symbols.size(), 5);
  for (const Seq seq : rest.symbols) {
    EXPECT_TRUE((Stripe{Stripe::kWhole / 2, Stripe::kWhole}.contains(kFirstCount + seq)));
  }
}

TEST_F(StreamSenderTest, ALinkThatStaysAtTheDeadlineLeavesOutWholeFramesUntilItIsClear) {
  for (int frame = 1; frame < 70; ++frame) add_frame(2000);
  // One frame in each 20 ms, so it gains nothing.
  allowance = 11'500;
  EXPECT_EQ(send_at(950ms).symbols.size(), 10);
  allowance = 2000;
  service.terms.last_lead = Millis16{190};
  std::vector<Seq> symbols;
  for (Duration age = 960ms; symbols.size() < 16; age += 20ms) {
    std::ranges::copy(send_at(age).symbols, std::back_inserter(symbols));
  }
  const auto jump =
      std::ranges::adjacent_find(symbols, [](Seq one, Seq next) { return next > one + 2; });
  ASSERT_NE(jump, symbols.end());
  // It goes on from the start of a frame, over half a second of frames later.
  EXPECT_EQ(jump[1] % 2, 0);
  EXPECT_GT(jump[1] - jump[0], 2 * 25);
  // It stops at the end of a frame, leaves out no more than it must, and does not go back.
  EXPECT_EQ(jump[0] % 2, 1);
  EXPECT_LT(jump[1] - jump[0], 2 * 35);
  allowance = 1e9;
  report({jump[1] - 2, jump[1] - 1}, last_number, feed.symbols.size());
  EXPECT_THAT(send_at(1300ms).symbols, IsEmpty());
}

TEST_F(StreamSenderTest, AThinLinkWithNoKeyframesToWaitForLeavesOutWholeFramesUntilItIsClear) {
  service.headroom = 1;
  for (int frame = 1; frame < 70; ++frame) add_frame(2000);
  allowance = 11'500;
  std::vector<Seq> symbols = send_at(870ms).symbols;
  EXPECT_EQ(symbols.size(), 10);
  allowance = 2000;
  service.terms.last_lead = Millis16{190};
  for (Duration age = 960ms; symbols.size() < 16; age += 20ms) {
    std::ranges::copy(send_at(age).symbols, std::back_inserter(symbols));
  }
  const auto jump =
      std::ranges::adjacent_find(symbols, [](Seq one, Seq next) { return next > one + 2; });
  ASSERT_NE(jump, symbols.end());
  // It goes on from the start of a frame, over half a second of frames later.
  EXPECT_EQ(jump[1] % 2, 0);
  EXPECT_GT(jump[1] - jump[0], 2 * 25);
  // It stops at the end of a frame, leaves out no more than it must, and does not go back.
  EXPECT_EQ(jump[0] % 2, 1);
  EXPECT_LT(jump[1] - jump[0], 2 * 35);
  allowance = 1e9;
  report({jump[1] - 2, jump[1] - 1}, last_number, feed.symbols.size());
  EXPECT_THAT(send_at(1300ms).symbols, IsEmpty());
}

TEST_F(StreamSenderTest, ALinkTooThinForTheFeedLeavesOutAGroupThatItCouldNotFinish) {
  service.headroom = 0.7;
  send_at(0ms);
  for (int frame = 1; frame < 150; ++frame) add_frame(500, frame % 50 == 1);
  // The first group starts fresh. By the second's start the link is 600 ms behind.
  report({}, 10);
  allowance = 50 * 600;
  const std::vector<Seq> first = send_at(30ms).symbols;
  ASSERT_THAT(first, testing::Contains(10));
  allowance = 1e9;
  const std::vector<Seq> later = send_at(1620ms).symbols;
  EXPECT_THAT(later,
              testing::Each(testing::Not(testing::AllOf(testing::Ge(60), testing::Lt(110)))));
  EXPECT_THAT(later, testing::Contains(110));
}

}  // namespace
}  // namespace lockstep
