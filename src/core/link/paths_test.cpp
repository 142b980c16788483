// Links between nodes that have several lines.

#include <gmock/gmock.h>

#include <set>

#include "core/link/line_status.h"
#include "core/link/test_network.h"
#include "core/link/wire.h"

namespace lockstep::test {
namespace {

using ::testing::Each;
using ::testing::SizeIs;

const Bytes kMessage(20, 0x10);

class PathsTest : public ::testing::Test {
 protected:
  PathsTest() {
    network.tamper = [this](Datagram& datagram) { return passes(datagram); };
  }

  void start(const std::vector<LineSettings>& relay_lines,
             const std::vector<LineSettings>& edge_lines) {
    relay.emplace(network, test_credentials("relay", Role::kRelay), std::nullopt, Presence::kMember,
                  relay_lines);
    edge.emplace(network, test_credentials("edge", Role::kEdge), std::nullopt, Presence::kMember,
                 edge_lines);
    edge->dialling = {relay->address};
  }
  void start_two_by_two() { start(std::vector<LineSettings>(2), std::vector<LineSettings>(2)); }

  bool passes(const Datagram& datagram) {
    return !mute.contains(datagram.from) && !deaf.contains(datagram.to);
  }
  void kill(const Address& line) {
    mute.insert(line);
    deaf.insert(line);
  }

  /// Sends a message each way every 10 ms, and returns for how long the worse direction lost them.
  Duration outage_in(Duration span) {
    network.run_for(network.one_way);
    for (LinkHost* host : {&*relay, &*edge}) host->paths_heard.clear();
    for (int step = 0; step < span / 10ms; ++step) {
      edge->links.send(network.now, relay->id(), kMessage);
      relay->links.send(network.now, edge->id(), kMessage);
      network.run_for(10ms);
    }
    network.run_for(network.one_way);
    return span - (10ms * std::min(relay->paths_heard.size(), edge->paths_heard.size()));
  }

  /// Each of `count` paths is listed at both ends, and carries what is sent over it.
  void expect_paths(size_t count) {
    for (auto [from, to] : {std::pair{&*edge, &*relay}, std::pair{&*relay, &*edge}}) {
      const std::vector<Path> paths = from->links.paths(to->id());
      EXPECT_THAT(paths, SizeIs(count));
      for (const Path& path : paths) {
        to->paths_heard.clear();
        EXPECT_TRUE(from->links.send(network.now, path, kMessage));
        network.run_for(network.one_way);
        EXPECT_EQ(to->paths_heard, std::vector({Path{from->id(), path.peer_line, path.line}}));
      }
    }
  }

  TestNetwork network;
  std::optional<LinkHost> relay;
  std::optional<LinkHost> edge;
  std::set<Address> mute;
  std::set<Address> deaf;
};

TEST_F(PathsTest, OneHandshakeOpensEveryPair) {
  start(std::vector<LineSettings>(4), std::vector<LineSettings>(4));
  std::set<Digest> finishes;
  network.tamper = [&](Datagram& datagram) {
    if (wire::PacketType{datagram.bytes[0]} == wire::PacketType::kFinish) {
      finishes.insert(digest_of(datagram.bytes));
    }
    return true;
  };
  network.run_for(300ms);
  expect_paths(16);
  edge->dialling = relay->line_addresses;
  network.run_for(10s);
  EXPECT_THAT(finishes, SizeIs(1));
  EXPECT_EQ(edge->links.find(relay->line_addresses[3])->name(), "relay");
}

TEST_F(PathsTest, EveryPairOpensThroughNatsThatGiveEachItsOwnPort) {
  start_two_by_two();
  // Outside address to the inside address and the only remote one that may use it.
  std::map<Address, std::pair<Address, Address>> mappings;
  network.tamper = [&](Datagram& datagram) {
    if (std::ranges::count(edge->line_addresses, datagram.from) > 0) {
      Address outside = datagram.from;
      outside.port = 40000 + datagram.to.ip.back();
      mappings[outside] = {std::exchange(datagram.from, outside), datagram.to};
      return true;
    }
    const auto mapping = mappings.find(datagram.to);
    if (mapping == mappings.end() || mapping->second.second != datagram.from) return false;
    datagram.to = mapping->second.first;
    return true;
  };
  network.run_for(300ms);
  expect_paths(4);
}

TEST_F(PathsTest, LinesThatAreDeadAtTheStartJoinLater) {
  start_two_by_two();
  edge->dialling = relay->line_addresses;
  kill(relay->address);
  kill(edge->address);
  network.run_for(30ms);
  EXPECT_EQ(relay->ups, 1);
  network.run_for(1min);
  expect_paths(1);
  mute = deaf = {};
  network.run_for(2500ms);
  expect_paths(4);
  EXPECT_EQ(edge->ups + relay->ups, 2);
}

TEST_F(PathsTest, ALineThatGetsItsAddressLateIsTriedAtOnceAndOften) {
  start(std::vector<LineSettings>(1), std::vector<LineSettings>(2));
  const Address late = edge->line_addresses[1];
  edge->links.set_line_address(1, std::nullopt);
  kill(late);
  network.run_for(1min);
  expect_paths(1);
  edge->links.set_line_address(1, late);
  // The first tries are lost.
  network.run_for(250ms);
  mute = deaf = {};
  network.run_for(300ms);
  expect_paths(2);
}

TEST_F(PathsTest, MessagesLeaveADeadLineWithinAFewHundredMilliseconds) {
  for (const Duration one_way : {10ms, 100ms}) {
    for (int fault = 0; fault < 6; ++fault) {
      network.one_way = one_way;
      start_two_by_two();
      network.run_for(3s);
      EXPECT_EQ(outage_in(1s), 0s);
      const Address line = (fault % 2 == 0 ? edge : relay)->address;
      if (fault < 4) mute.insert(line);
      if (fault > 1) deaf.insert(line);
      EXPECT_LT(outage_in(3s), 250ms + (3 * one_way)) << fault;
      EXPECT_EQ(edge->downs + relay->downs, 0);
    }
  }
}

TEST_F(PathsTest, OrdinaryLossDoesNotMoveMessages) {
  start_two_by_two();
  network.one_way = 150ms;
  network.run_for(3s);
  network.loss = 0.05;
  outage_in(2min);
  EXPECT_THAT(relay->paths_heard, Each(relay->paths_heard.front()));
  EXPECT_THAT(edge->paths_heard, Each(edge->paths_heard.front()));
}

TEST_F(PathsTest, ACostlyLineIsUsedOnlyWhileTheOtherIsDead) {
  start(std::vector<LineSettings>(2), {{.costly = true}, {}});
  const auto expect_edge_line = [&](LineIndex line) {
    outage_in(2s);
    EXPECT_EQ(outage_in(1s), 0s);
    EXPECT_EQ(edge->paths_heard.back().line, line);
    EXPECT_EQ(relay->paths_heard.back().peer_line, line);
  };
  expect_edge_line(1);
  EXPECT_TRUE(relay->links.find(edge->id())->is_costly(0));
  EXPECT_FALSE(relay->links.find(edge->id())->is_costly(1));
  kill(edge->line_addresses[1]);
  expect_edge_line(0);
  mute = deaf = {};
  expect_edge_line(1);
  kill(*edge->links.address_of(*edge->links.main_path(relay->id())));
  expect_edge_line(1);
}

TEST_F(PathsTest, ASlowPathIsNotTakenForAReplayBesideAFastOne) {
  start(std::vector<LineSettings>(1), std::vector<LineSettings>(2));
  network.run_for(1s);
  network.tamper = [&](Datagram& datagram) {
    if (datagram.to == edge->line_addresses[1]) datagram.delay = 900ms;
    return true;
  };
  // Each millisecond, about what 120 Mbps takes.
  for (int step = 0; step < 1000; ++step) {
    for (int packet = 0; packet < 13; ++packet) {
      relay->links.send(network.now, Path{edge->id(), 0, LineIndex{packet == 0}}, kMessage);
    }
    network.run_for(1ms);
  }
  network.run_for(1s);
  EXPECT_THAT(edge->messages, SizeIs(13'000));
}

TEST_F(PathsTest, ACopySentToAnotherLineIsNotDelivered) {
  start_two_by_two();
  network.run_for(1s);
  network.tamper = [&](Datagram& datagram) {
    if (datagram.to == relay->address) {
      network.inject({datagram.from, relay->line_addresses[1], datagram.bytes, 1ms});
    }
    return true;
  };
  expect_paths(4);
}

TEST_F(PathsTest, AnAddressThatIsOnlyClaimedGetsNothingButRareChallenges) {
  start_two_by_two();
  const Address unproved = network.new_address();
  relay->links.set_line_address(1, unproved);
  size_t bytes = 0;
  network.tamper = [&](Datagram& datagram) {
    if (datagram.to == unproved) bytes += datagram.bytes.size();
    return true;
  };
  network.run_for(1min);
  EXPECT_FALSE(edge->links.send(network.now, Path{relay->id(), 0, 1}, kMessage));
  EXPECT_FALSE(edge->links.send(network.now, Path{relay->id(), 7, 7}, kMessage));
  EXPECT_EQ(edge->links.find(unproved), nullptr);
  EXPECT_LT(bytes, 100 * (wire::kEchoBytes + kSealBytes));

  relay->links.set_line_address(1, relay->line_addresses[1]);
  network.run_for(5s);
  expect_paths(4);
}

TEST_F(PathsTest, APeerOutsideANatDoesNotTryThePrivateAddressesBehindIt) {
  relay.emplace(network, test_credentials("relay", Role::kRelay),
                Address::parse("203.0.113.7:7000"), Presence::kMember,
                std::vector<LineSettings>(2));
  edge.emplace(network, test_credentials("edge", Role::kEdge));
  edge->dialling = {relay->address};
  std::set<Address> tried;
  network.tamper = [&](Datagram& datagram) {
    if (datagram.from == edge->address) tried.insert(datagram.to);
    return true;
  };
  for (const auto* text : {"10.1.2.3:7000", "100.127.0.1:7000", "172.31.0.1:7000",
                           "192.168.1.2:7000", "[fd00::1]:7000"}) {
    relay->links.set_line_address(1, Address::parse(text));
    network.run_for(10s);
  }
  EXPECT_THAT(tried, ::testing::ElementsAre(relay->address));
  const Address forwarded = Address::parse("172.32.0.1:7000").value();
  relay->links.set_line_address(1, forwarded);
  network.run_for(10s);
  EXPECT_TRUE(tried.contains(forwarded));
}

TEST_F(PathsTest, ARestartIsFoundWhileTheDialledLineIsDead) {
  start_two_by_two();
  network.run_for(1s);
  const Address second = relay->line_addresses[1];
  kill(relay->address);
  outage_in(1s);
  relay.emplace(network, test_credentials("relay", Role::kRelay), second);
  outage_in(200ms);
  EXPECT_EQ(edge->ups, 2);
  EXPECT_EQ(outage_in(1s), 0s);
}

TEST_F(PathsTest, ALineIsCalledDeadOnlyWhileAnotherAnswersAndItDoesNot) {
  start(std::vector<LineSettings>(1), {{.name = "fibre"}, {.name = "lte"}});
  network.one_way = 190ms;
  network.loss = 0.07;
  const auto troubles = [&] { return link_troubles(network.now, edge->links); };
  const auto is_troubled = [&] { return !troubles().empty(); };
  EXPECT_FALSE(network.run_until(is_troubled, 2min));
  kill(relay->address);
  EXPECT_FALSE(network.run_until(is_troubled, 10s));
  mute = deaf = {};
  EXPECT_FALSE(network.run_until(is_troubled, 10s));

  mute.insert(edge->line_addresses[1]);
  EXPECT_TRUE(network.run_until(is_troubled, 8s));
  EXPECT_THAT(troubles(), ::testing::ElementsAre("the line lte is dead, so there is no spare"));
  mute.clear();
  EXPECT_TRUE(network.run_until(std::not_fn(is_troubled), 5s));
}

TEST_F(PathsTest, ChecksDoNotKeepAnUnwantedLinkUp) {
  start_two_by_two();
  outage_in(1s);
  edge->dialling.clear();
  network.run_for(45s);
  EXPECT_EQ(edge->downs + relay->downs, 2);
}

}  // namespace
}  // namespace lockstep::test
