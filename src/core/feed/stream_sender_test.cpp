#include "core/feed/stream_sender.h"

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

  void add_frame(size_t size) {
    size_t at = feed.symbols.size();
    feed.add_frame(size);
    for (; at < feed.symbols.size(); ++at) stream.append(feed.symbols[at]);
  }

  Sent send_at(Duration age) {
    const SendTurn turn{parent.links, counters, network.now, test::TestFeed::kStart + age};
    Outlet outlet(turn, child.id(), last_number, 1e9);
    sender.send(stream, service, outlet);
    network.run_for(50ms);

    Sent sent;
    for (const Bytes& message : std::exchange(child.messages, {})) {
      Reader reader(message);
      const auto type = reader.take<FeedMessage>();
      const Seq seq = unwrap(reader.take<DataHead>().seq, kFirstCount) - kFirstCount;
      if (type == FeedMessage::kData) {
        sent.symbols.push_back(seq);
      } else {
        reader.take<std::uint8_t>();
        sent.parity.push_back(read_members(reader, seq));
      }
    }
    return sent;
  }

  void report(std::vector<Seq> missing, LinkNumber settled, Seq end = 10) {
    for (Seq& seq : missing) seq += kFirstCount;
    sender.handle_report(stream, report_losses(stream.tag(), missing, kFirstCount + end)[0],
                         settled);
  }

  test::TestNetwork network;
  test::LinkHost parent{network, "parent"};
  test::LinkHost child{network, "child", Role::kEdge};
  test::TestFeed feed;
  test::FrameLog log;
  Stream stream{feed.record, log};
  StreamSender sender{stream};
  Service service{.terms = {Millis16{380}, Millis16{185}, Millis16{210}, Millis16{210}},
                  .subscribed = true};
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

TEST_F(StreamSenderTest, AReserveBringsTheGuardForward) {
  service.terms.wish = Millis16{600};
  send_at(0ms);
  report({2}, 10);
  send_at(390ms);
  EXPECT_EQ(send_at(590ms).parity.size(), 5);
}

TEST_F(StreamSenderTest, APressedLinkDropsTheReserveAndRationsItsParity) {
  service.terms.wish = Millis16{600};
  service.pressed = true;
  send_at(0ms);
  report({2}, 10);
  send_at(390ms);
  EXPECT_THAT(send_at(590ms).parity, IsEmpty());
  EXPECT_EQ(send_at(980ms).parity.size(), 2);
}

TEST_F(StreamSenderTest, FramesDueBeforeTheStartAreLeftOut) {
  service.starts_at = test::TestFeed::kStart + 1210ms;
  add_frame(2000);
  EXPECT_THAT(send_at(410ms).symbols, ElementsAre(10, 11));
  add_frame(2000);
  EXPECT_THAT(send_at(500ms).symbols, ElementsAre(12, 13));
}

TEST_F(StreamSenderTest, NothingIsSentThatCannotArriveInTime) {
  send_at(0ms);
  report({3}, 10);
  const Sent sent = send_at(1020ms);
  EXPECT_THAT(sent.symbols, IsEmpty());
  EXPECT_THAT(sent.parity, IsEmpty());
}

TEST_F(StreamSenderTest, AHedgeGetsOnlyWhatItLists) {
  service.subscribed = false;
  report({4}, 0, 5);
  EXPECT_THAT(send_at(100ms).symbols, ElementsAre(4));
}

TEST_F(StreamSenderTest, AThinLinkSkipsWholeFramesThatThereIsNoTimeToRepair) {
  service.thin = true;
  add_frame(2000);
  EXPECT_THAT(send_at(410ms).symbols, ElementsAre(10, 11));
  report({0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, 2, 12);
  EXPECT_THAT(send_at(420ms).symbols, IsEmpty());
}

}  // namespace
}  // namespace lockstep
