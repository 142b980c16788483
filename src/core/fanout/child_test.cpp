#include "core/fanout/child.h"

#include <gtest/gtest.h>

#include "core/feed/test_feed.h"

namespace lockstep {
namespace {

struct Server : test::LinkHost {
  using LinkHost::LinkHost;
  bool is_full(LineIndex /*line*/, const Address& /*to*/) override { return has_full_queue; }

  bool has_full_queue = false;
};

/// A server with forty symbols of an 8 Mbps feed, and an edge 380 ms away that has none of them.
class ChildTest : public testing::Test {
 protected:
  ChildTest() {
    edge.dialling = {server.address};
    network.run_for(1s);
    frames.add_frame(40 * (test::TestFeed::kSymbolBytes - 50));
    frames.signed_epoch.beacon.body.bits_per_second = 8e6;
    feed.open(network.now, frames.signed_epoch);
    for (const Bytes& symbol : frames.symbols) stream().append(symbol);
  }

  Stream& stream() { return *feed.find(feed.streams().back().tag()); }

  void order_at(Duration age, std::uint32_t kbps) {
    const Order order{.count = ++orders,
                      .terms = {.stripe = kWholeFeed,
                                .last_lead = Millis16{220},
                                .round_trip = Millis16{380},
                                .kbps = kbps},
                      .reports = report_losses(stream().tag(), {}, kFirstCount)};
    child.handle_order(network.now + age, test::TestFeed::kStart + age, edge.address, feed, order);
  }

  /// How many symbols leave.
  std::uint64_t send_at(Duration age) {
    SendCounters counters;
    child.send(
        {server.links, counters, network.now + age, test::TestFeed::kStart + age, {}, {.bps = 8e6}},
        feed, 1e9);
    return counters.symbols;
  }

  test::TestNetwork network;
  Server server{network, "server"};
  test::LinkHost edge{network, "edge", Role::kEdge};
  test::TestFeed frames;
  test::FrameLog log;
  Feed feed{server.links, log};
  Child child{Path{edge.id()}, Role::kEdge, {}};
  std::uint16_t orders = 0;
};

TEST_F(ChildTest, NothingIsSentIntoAFullQueueAndNothingIsSkippedForIt) {
  order_at(0ms, 99'000);
  server.has_full_queue = true;
  EXPECT_EQ(send_at(0ms), 0);
  EXPECT_FALSE(child.wants_more());
  EXPECT_LT(child.next_wake(), network.now + 10ms);
  server.has_full_queue = false;
  EXPECT_EQ(send_at(10ms) + send_at(20ms), frames.symbols.size());
}

TEST_F(ChildTest, AChildThatAsksForTooLittleGetsPairsToGaugeItsLineBy) {
  order_at(0ms, 500);
  for (Duration age = 0ms; age < 100ms; age += 1ms) EXPECT_NE(send_at(age), 1);
}

TEST_F(ChildTest, ATrickleHoldsUpNoLaterOrder) {
  order_at(0ms, 1);
  EXPECT_GT(send_at(0ms), 0);
  order_at(100ms, 99'000);
  EXPECT_GT(send_at(100ms), 10);
}

TEST_F(ChildTest, WhatWentOutUnheardIsSentAgainIfThereIsNoTimeToAsk) {
  order_at(400ms, 99'000);
  EXPECT_EQ(send_at(400ms) + send_at(410ms), frames.symbols.size());
  order_at(450ms, 99'000);
  EXPECT_EQ(send_at(450ms), 0);
  order_at(700ms, 99'000);
  EXPECT_EQ(send_at(700ms) + send_at(710ms), frames.symbols.size());
}

}  // namespace
}  // namespace lockstep
