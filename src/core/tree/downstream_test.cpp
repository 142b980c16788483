#include "core/tree/downstream.h"

#include <gtest/gtest.h>

#include "core/tree/test_tree.h"

namespace lockstep {
namespace {

constexpr double kUplinkBps = 40e6;

class Server : public test::TreeHost {
 public:
  explicit Server(test::TestNetwork& test_network) : TreeHost(test_network, "relay", Role::kRelay) {
    context.uplink_bps = kUplinkBps;
    downstream.tick(network.now, {.ready = true, .settled = true});
  }

  void add_frame(size_t size) {
    signer.add_frame(size);
    for (const Bytes& symbol : std::exchange(signer.symbols, {})) {
      feed.streams().back().append(symbol);
    }
  }

  void handle_message(LocalTime now, LocalTime /*arrived*/, const Peer& from, Path /*path*/,
                      ByteView message) override {
    downstream.handle_rescue(now, from.id, decode<RescueRequest>(message.subspan(1)).value());
  }

  Downstream downstream{context, directory};
};

class DownstreamTest : public testing::Test {
 protected:
  test::LinkHost& add_child(Role role) {
    test::LinkHost& child =
        children.emplace_back(network, "child-" + std::to_string(children.size()), role);
    child.dialling = {server.address};
    network.run_for(100ms);
    const Feedback feedback{.terms = {.round_trip = Millis16{20}},
                            .reports = {{.stream = tag_of(server.signer.record.epoch()),
                                         .from = static_cast<std::uint32_t>(kFirstCount),
                                         .to = static_cast<std::uint32_t>(kFirstCount)}}};
    server.downstream.handle_feedback(network.now, network.now, *server.links.find(child.id()),
                                      feedback);
    network.run_for(20ms);
    child.messages.clear();
    return child;
  }

  void send_rescue(test::LinkHost& child) {
    const Stream& stream = server.feed.streams().back();
    const std::vector<Seq> holes{kFirstCount};
    Bytes message = encode(
        TreeMessage::kRescue,
        RescueRequest{.members = report_losses(stream.tag(), holes, kFirstCount + 1).front()});
    message.resize(kParityHeadBytes + stream.symbol_bytes());
    child.links.send(network.now, server.id(), message);
  }

  test::TestNetwork network;
  Server server{network};
  std::list<test::LinkHost> children;
};

TEST_F(DownstreamTest, FloodsOfRescuesCostAnotherChildNoAnswer) {
  test::LinkHost& honest = add_child(Role::kEdge);
  test::LinkHost& faulty = add_child(Role::kEdge);
  for (int others = 0; others < 8; ++others) add_child(Role::kEdge);
  server.add_frame(5000);
  const auto flood_for_a_moment = [&] {
    send_rescue(faulty);
    network.run_for(1ms);
  };
  for (int ms = 0; ms < 5000; ++ms) flood_for_a_moment();

  // As many as a far edge sends when its address changes.
  constexpr size_t kAsked = 200;
  faulty.messages.clear();
  for (size_t asked = 0; asked < kAsked; ++asked) {
    flood_for_a_moment();
    send_rescue(honest);
    flood_for_a_moment();
  }
  network.run_for(50ms);
  EXPECT_EQ(honest.messages.size(), kAsked);
  // Nor does the flood take the uplink that the others' feeds need.
  const double flood_bps = 8.0 * kDefaultPacketBytes * faulty.messages.size() / 0.45;
  EXPECT_GT(flood_bps, 0);
  EXPECT_LT(flood_bps, kUplinkBps / 50);
}

TEST_F(DownstreamTest, ARelayHasThreeSharesOfAFullUplink) {
  server.context.uplink_bps = 4e6;
  const test::LinkHost& relay = add_child(Role::kRelay);
  const test::LinkHost& edge = add_child(Role::kEdge);
  for (int frames = 0; frames < 20; ++frames) server.add_frame(20000);
  for (int turns = 0; turns < 30; ++turns) {
    server.downstream.note_news(network.now);
    network.run_for(10ms);
    server.downstream.send(network.now);
  }
  ASSERT_GT(edge.messages.size(), 10);
  EXPECT_GT(relay.messages.size(), 2 * edge.messages.size());
}

}  // namespace
}  // namespace lockstep
