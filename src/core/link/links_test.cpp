#include <gmock/gmock.h>

#include <deque>

#include "core/link/opening.h"
#include "core/link/test_network.h"
#include "core/link/wire.h"

namespace lockstep::test {
namespace {

using ::testing::ElementsAre;

Bytes numbered(std::uint32_t number) { return encode(std::uint8_t{0x10}, number, Digest{}); }

class LinksTest : public ::testing::Test {
 protected:
  void connect() {
    edge.dialling = {relay->address};
    ASSERT_TRUE(network.run_until([&] { return relay->links.find(edge.id()) != nullptr; }, 10s));
    network.run_for(network.one_way * 2);
  }

  /// Sends a message each way every 10 ms, and returns how many of them did not arrive.
  size_t lost_in(Duration span) {
    relay->messages.clear();
    edge.messages.clear();
    const auto count = static_cast<std::uint32_t>(span / 10ms);
    for (std::uint32_t number = 0; number < count; ++number) {
      edge.links.send(network.now, relay->id(), numbered(number));
      relay->links.send(network.now, edge.id(), numbered(number));
      network.run_for(10ms);
    }
    network.run_for(network.one_way);
    return (size_t{2} * count) - relay->messages.size() - edge.messages.size();
  }

  TestNetwork network;
  std::optional<LinkHost> relay{std::in_place, network, "relay"};
  LinkHost edge{network, "edge", Role::kEdge};
};

TEST_F(LinksTest, CarriesMessagesAndNamesThePeer) {
  connect();
  const Peer* peer = relay->links.find(edge.id());
  EXPECT_EQ(peer->name(), "edge");
  EXPECT_EQ(peer->role(), Role::kEdge);
  EXPECT_EQ(peer->region, "region");
  EXPECT_EQ(peer->address, edge.address);
  EXPECT_EQ(edge.links.find(relay->address)->name(), "relay");

  size_t size = 0;
  network.tamper = [&](Datagram& datagram) { return (size = datagram.bytes.size()) > 0; };
  EXPECT_TRUE(edge.links.send(network.now, relay->id(), Bytes{0x10, 1}, Bytes{2, 3}));
  EXPECT_FALSE(edge.links.send(network.now, node_id("nobody"), Bytes{0x10}));
  network.run_for(20ms);
  EXPECT_THAT(relay->messages, ElementsAre(Bytes{0x10, 1, 2, 3}));
  EXPECT_EQ(size, 4 + kSealBytes);
}

TEST_F(LinksTest, TakesWhatALentKeyHasOpenedOnceAndOnlyForThatKeysSession) {
  connect();
  Bytes datagram;
  network.tamper = [&](Datagram& sent) {
    datagram = sent.bytes;
    return false;
  };
  edge.links.send(network.now, relay->id(), numbered(1));
  network.run_for(1ms);
  const std::uint32_t index = session_index_of(datagram).value();
  EXPECT_FALSE(relay->links.lend_key(index ^ 1U));
  LentKey key = relay->links.lend_key(index).value();
  ASSERT_TRUE(open_datagram(key.cipher, datagram));

  const auto deliver = [&](KeySerial opened_by) {
    relay->links.handle_datagram(network.now, network.now, 0, edge.address, datagram, opened_by);
  };
  deliver(KeySerial{static_cast<std::uint64_t>(key.serial) + 1});
  EXPECT_THAT(relay->messages, ElementsAre());
  deliver(key.serial);
  deliver(key.serial);
  EXPECT_THAT(relay->messages, ElementsAre(numbered(1)));
}

TEST_F(LinksTest, InitiatorSendsAfterOneRoundTrip) {
  network.one_way = 190ms;
  edge.dialling = {relay->address};
  network.run_for(380ms);
  ASSERT_TRUE(edge.links.send(network.now, relay->id(), numbered(1)));
  network.run_for(190ms);
  EXPECT_THAT(relay->messages, ElementsAre(numbered(1)));
}

TEST_F(LinksTest, BothEndsMayDialAtOnce) {
  relay->dialling = {edge.address};
  connect();
  EXPECT_EQ(lost_in(20s), 0);
  EXPECT_EQ(edge.ups + relay->ups, 2);
  EXPECT_EQ(edge.downs + relay->downs, 0);
}

TEST(Links, EndsThatBeganOnDifferentSessionsGoOnHearingEachOther) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    // Two handshakes at once, and so few messages that pings and their answers fill the pauses.
    test::TestNetwork network(seed);
    network.loss = 0.2;
    network.one_way = 130ms;
    test::LinkHost relay(network, test::test_credentials("relay", Role::kRelay), {},
                         Presence::kMember, {{"one"}, {"two"}});
    test::LinkHost edge(network, "edge", Role::kEdge);
    edge.dialling = relay.line_addresses;
    for (int second = 0; second < 20; ++second) {
      if (second == 15) network.loss = 0;
      if (second == 18) edge.messages.clear();
      edge.links.send(network.now, relay.id(), Bytes{0x10});
      relay.links.send(network.now, edge.id(), Bytes{0x10});
      network.run_for(1s);
    }
    ASSERT_EQ(edge.messages.size(), 2) << "seed " << seed;
  }
}

TEST_F(LinksTest, EndsThatDialledAtOnceOverALongPathLoseNothing) {
  network.one_way = 130ms;
  relay->dialling = {edge.address};
  connect();
  network.run_for(1s);
  EXPECT_EQ(lost_in(30s), 0);
}

TEST_F(LinksTest, OwnAddressIsIgnored) {
  relay->dialling = {relay->address};
  network.run_for(20s);
  EXPECT_LT(relay->links.counters().packets_sent, 30);
  EXPECT_EQ(relay->ups, 0);
  EXPECT_TRUE(relay->events.empty());
}

TEST_F(LinksTest, AReflectedHandshakeDoesNotWriteAnAddressOff) {
  network.tamper = [](Datagram& datagram) {
    std::swap(datagram.from, datagram.to);
    return true;
  };
  edge.dialling = {relay->address};
  network.run_for(100ms);
  network.tamper = nullptr;
  connect();
}

TEST_F(LinksTest, RestartIsFoundWithinAFewRoundTrips) {
  connect();
  const Address address = relay->address;
  relay.emplace(network, test_credentials("relay", Role::kRelay), address);
  lost_in(60ms);
  EXPECT_EQ(edge.downs, 1);
  EXPECT_EQ(edge.ups, 2);
  EXPECT_EQ(lost_in(1s), 0);
}

TEST_F(LinksTest, IdleLinkLastsWhileDialledAndEndsAfterwards) {
  connect();
  network.run_for(120s);
  EXPECT_EQ(edge.downs + relay->downs, 0);
  EXPECT_LT(edge.links.counters().packets_sent, 40);
  edge.dialling.clear();
  network.run_for(40s);
  EXPECT_EQ(edge.downs + relay->downs, 2);
}

TEST_F(LinksTest, RecoversFromLongLossInEitherDirection) {
  connect();
  for (const Address& deaf : {edge.address, relay->address}) {
    for (const Duration span : {3s, 45s}) {
      network.tamper = [&](Datagram& datagram) { return datagram.to != deaf; };
      lost_in(span);
      network.tamper = nullptr;
      lost_in(200ms);
      EXPECT_EQ(lost_in(1s), 0);
    }
  }
}

TEST_F(LinksTest, FollowsAPeerToANewPortOnceItIsProved) {
  connect();
  Address outside = edge.address;
  outside.port = 40000;
  bool receives = false;
  size_t bytes_from = 0;
  size_t bytes_to = 0;
  network.tamper = [&](Datagram& datagram) {
    if (datagram.from == edge.address) {
      datagram.from = outside;
      bytes_from += datagram.bytes.size();
      return true;
    }
    if (datagram.to != outside) return !receives;
    bytes_to += datagram.bytes.size();
    datagram.to = edge.address;
    return receives;
  };
  EXPECT_EQ(lost_in(1s), 0);
  EXPECT_EQ(relay->links.find(edge.id())->address, edge.address);
  EXPECT_LT(bytes_to, bytes_from);

  receives = true;
  lost_in(50ms);
  EXPECT_EQ(relay->links.find(edge.id())->address, outside);
  EXPECT_EQ(lost_in(1s), 0);
  EXPECT_EQ(relay->ups, 1);
}

TEST_F(LinksTest, AnUnprovedAddressGetsOneAnswerNoLargerThanItsRequest) {
  connect();
  const Address outside = network.new_address();
  std::vector<size_t> answers;
  network.tamper = [&](Datagram& datagram) {
    if (datagram.from == edge.address) datagram.from = outside;
    if (datagram.to == outside) answers.push_back(datagram.bytes.size());
    return true;
  };
  for (const size_t size : {wire::kEchoBytes - 1, wire::kEchoBytes, size_t{500}}) {
    edge.links.send(network.now, relay->id(), Bytes(size, 0x10));
    network.run_for(50ms);
    const size_t expected = size < wire::kEchoBytes ? 0 : 1;
    EXPECT_EQ(std::exchange(answers, {}), std::vector(expected, wire::kEchoBytes + kSealBytes));
  }
}

TEST_F(LinksTest, HostMayAnswerFromAnAddressThatDoesNotReceive) {
  const Address other = network.new_address();
  network.tamper = [&](Datagram& datagram) {
    if (datagram.from == relay->address) datagram.from = other;
    return true;
  };
  connect();
  EXPECT_EQ(lost_in(10s), 0);
  EXPECT_EQ(edge.links.find(relay->address)->name(), "relay");
}

TEST_F(LinksTest, KeysAreRenewedWithinFiveMinutesWithoutLoss) {
  connect();
  network.run_for(3min);
  int finishes = 0;
  network.tamper = [&](Datagram& datagram) {
    finishes += wire::PacketType{datagram.bytes[0]} == wire::PacketType::kFinish ? 1 : 0;
    return true;
  };
  EXPECT_EQ(lost_in(2min), 0);
  EXPECT_THAT(finishes, ::testing::AllOf(::testing::Gt(0), ::testing::Lt(10)));
  // The old keys are dropped, and the new ones renewed in their turn.
  EXPECT_EQ(lost_in(10min), 0);
  EXPECT_EQ(edge.ups + relay->ups, 2);
}

TEST_F(LinksTest, KeysThatCannotBeRenewedEndWithinFiveMinutes) {
  connect();
  network.tamper = [](Datagram& datagram) {
    return wire::PacketType{datagram.bytes[0]} == wire::PacketType::kData;
  };
  EXPECT_EQ(lost_in(4min + 40s), 0);
  lost_in(20s);
  EXPECT_EQ(relay->links.find(edge.id()), nullptr);
}

TEST_F(LinksTest, EitherEndReplacesItsKeyWithoutLoss) {
  network.one_way = 190ms;
  connect();
  for (auto [changing, other] : {std::pair{&edge, &*relay}, std::pair{&*relay, &edge}}) {
    const Certificate old = changing->links.credentials().certificate;
    const Credentials fresh = test_credentials(old.name, old.role, kTestDate + 1h);
    changing->links.replace_credentials(network.now, fresh);
    EXPECT_EQ(lost_in(2s), 0);
    other->links.revoke(network.now, old.id(), old.issued);
    EXPECT_EQ(lost_in(12s), 0);
    EXPECT_EQ(other->links.find(old.id())->certificate, fresh.certificate);
    EXPECT_EQ(other->ups, 1);
  }
  EXPECT_THROW(edge.links.replace_credentials(network.now, test_credentials("edge", Role::kRelay)),
               std::invalid_argument);
}

TEST_F(LinksTest, VisitorDoesNotDisplaceItsNode) {
  connect();
  LinkHost desk(network, "unused");
  relay->links.receive_visitors(desk);
  LinkHost visitor(network, edge.links.credentials(), {}, Presence::kVisitor);
  visitor.dialling = {relay->address};
  EXPECT_EQ(lost_in(1s), 0);
  visitor.links.send(network.now, relay->id(), numbered(7));
  network.run_for(20ms);
  EXPECT_THAT(desk.messages, ElementsAre(numbered(7)));
  EXPECT_EQ(relay->ups, 1);
  EXPECT_EQ(relay->links.peers().size(), 1);
}

TEST_F(LinksTest, EachVisitOfAnOperatorHasItsOwnLinkUpToABound) {
  LinkHost desk(network, "unused");
  relay->links.receive_visitors(desk);
  std::deque<LinkHost> visits;
  const auto visit = [&, key = test_credentials("@anna", Role::kEdge)](int count) {
    for (; count > 0; --count) {
      visits.emplace_back(network, key, std::nullopt, Presence::kVisitor).dialling = {
          relay->address};
    }
    network.run_for(200ms);
  };
  visit(6);
  for (LinkHost& one : visits) one.links.send(network.now, relay->id(), numbered(7));
  network.run_for(20ms);
  EXPECT_EQ(desk.messages.size(), 6);
  EXPECT_EQ(desk.downs, 0);
  visit(300);
  EXPECT_EQ(desk.ups - desk.downs, 256);
}

TEST(LinksAtScale, AThousandNodesConnectInOneRoundTrip) {
  TestNetwork network;
  LinkHost relay(network, "relay");
  std::deque<LinkHost> edges;
  for (int i = 0; i < 1000; ++i) {
    edges.emplace_back(network, "edge" + std::to_string(i), Role::kEdge).dialling = {relay.address};
  }
  network.run_for(network.one_way * 3);
  EXPECT_EQ(relay.ups, 1000);
}

TEST(LinksUnderLoss, ConnectsWithinASecondAtThirtyPercentAnd380Ms) {
  int slow = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    TestNetwork network(seed);
    network.one_way = 190ms;
    network.loss = 0.3;
    LinkHost relay(network, "relay");
    LinkHost edge(network, "edge", Role::kEdge);
    edge.dialling = {relay.address};
    network.run_for(700ms);
    slow += 1 - relay.ups;
    network.run_for(800ms);
    EXPECT_EQ(relay.ups, 1) << seed;
  }
  EXPECT_LT(slow, 15);
}

}  // namespace
}  // namespace lockstep::test
