#include <gmock/gmock.h>
#include <netinet/udp.h>
#include <poll.h>

#include <algorithm>

#include "os/net/os_clock.h"
#include "os/net/port_rotation.h"
#include "os/net/reply_addresses.h"
#include "os/net/test_helpers.h"
#include "os/net/test_network.h"
#include "os/net/udp_receiver.h"
#include "os/net/udp_sender.h"

namespace lockstep {
namespace {

constexpr std::uint32_t kLoopback = 0x7f000001;

struct Station {
  UdpSocket socket;
  UdpReceiver receiver{socket};
  UdpSender sender{socket};

  explicit Station(const Address& listen = Address::v4(kLoopback, 0)) : socket(listen) {}

  void send(const Address& to, const std::vector<Bytes>& datagrams, const Address& from = {}) {
    for (const Bytes& bytes : datagrams) {
      std::ranges::copy(bytes, sender.add(to, bytes.size(), {from}).begin());
    }
    sender.flush();
  }

  void finish_sending() {
    for (std::vector<pollfd> room; sender.watch(room), !room.empty(); room.clear()) {
      poll(room.data(), room.size(), 50);
      sender.flush();
    }
  }

  /// Gives up after five silent seconds.
  std::vector<Bytes> receive(size_t count) {
    std::vector<Bytes> datagrams;
    pollfd readable{.fd = socket.descriptor(), .events = POLLIN};
    while (datagrams.size() < count && poll(&readable, 1, 5000) > 0) {
      while (const ReceivedDatagram* datagram = receiver.next()) {
        datagrams.emplace_back(datagram->bytes.begin(), datagram->bytes.end());
        last = *datagram;
      }
    }
    return datagrams;
  }

  ReceivedDatagram last;
};

std::vector<Bytes> mixed_sizes() {
  std::vector<Bytes> datagrams;
  const auto add = [&](size_t count, size_t size) {
    while (count-- > 0) datagrams.emplace_back(size, static_cast<std::uint8_t>(datagrams.size()));
  };
  add(60, 1232);
  add(1, 100);
  add(2, 1232);
  add(70, 40);
  add(1, 1400);
  return datagrams;
}

TEST(Udp, KeepsBoundariesAndOrder) {
  Station one;
  Station other;
  one.send(other.socket.address(), mixed_sizes());
  EXPECT_EQ(other.receive(mixed_sizes().size()), mixed_sizes());
  EXPECT_EQ(other.last.from, one.socket.address());
  EXPECT_LE(other.last.arrived, local_now());
}

TEST(Udp, SendsOneByOneWhenTheKernelRefusesToSegment) {
  Station one;
  Station other;
  // Segmentation needs checksums, so this makes the kernel refuse every run.
  ASSERT_TRUE(one.socket.set_option(SOL_SOCKET, SO_NO_CHECK, 1));
  one.send(other.socket.address(), mixed_sizes());
  EXPECT_EQ(other.receive(mixed_sizes().size()), mixed_sizes());
  EXPECT_EQ(one.sender.take_failures().datagrams, 0);
}

TEST(Udp, WaitsForRoomAlsoWhenARouteIsTooNarrowToSegment) {
  const TestNetwork network(
      "ip link set lo mtu 1000 && tc qdisc add dev lo root tbf rate 20mbit burst 4k limit 1m");
  if (!network) GTEST_SKIP() << "needs root and iproute2";
  Station one;
  Station other;
  one.socket.set_option(SOL_SOCKET, SO_SNDBUF, 8192);
  one.send(other.socket.address(), mixed_sizes());
  one.finish_sending();
  ASSERT_EQ(one.sender.take_failures().datagrams, 0);
  EXPECT_EQ(other.receive(mixed_sizes().size()), mixed_sizes());
}

TEST(Udp, ABurstLargerThanBothSocketsWaitsForRoom) {
  const TestNetwork network("tc qdisc add dev lo root tbf rate 1gbit burst 70k limit 4m");
  if (!network) GTEST_SKIP() << "needs root and iproute2";
  Station one;
  Station other;
  one.socket.set_option(SOL_SOCKET, SO_SNDBUF, 8192);
  std::vector<Bytes> burst;
  while (burst.size() < 1000) burst.emplace_back(1200, static_cast<std::uint8_t>(burst.size()));
  one.send(other.socket.address(), burst);
  one.finish_sending();
  // A busy machine can make some wait too long. They are then counted, and the rest keep order.
  const size_t dropped = one.sender.take_failures().datagrams;
  const std::vector<Bytes> received = other.receive(burst.size() - dropped);
  EXPECT_EQ(received.size() + dropped, burst.size());
  EXPECT_TRUE(dropped > 0 || received == burst);
}

TEST(Udp, AStalledInterfaceOrASilentNeighbourHoldsUpNoOtherPeer) {
  for (const char* stall : {"ip link set wan arp off && tc qdisc add dev wan root handle 1: tbf "
                            "rate 8kbit burst 70k limit 1k && tc qdisc add dev wan parent 1: pfifo "
                            "limit 100000",
                            "ip ntable change name arp_cache dev wan queue 10000 retrans 60000"}) {
    const TestNetwork network(
        std::string("ip link add wan type veth peer name far && ip link set far up && "
                    "ip addr add 192.0.2.1/24 dev wan && ip link set wan up && ") +
        stall);
    if (!network) GTEST_SKIP() << "needs root and iproute2";
    Station one(Address{});
    Station other;
    one.socket.set_option(SOL_SOCKET, SO_SNDBUF, 212'992);
    const Address stuck = *Address::parse("192.0.2.9:9");
    for (int round = 0; round < 20; ++round) {
      one.send(stuck, std::vector(100, Bytes(1200)));
      one.send(other.socket.address(), mixed_sizes());
      ASSERT_EQ(other.receive(mixed_sizes().size()), mixed_sizes()) << stall;
    }
    EXPECT_TRUE(one.sender.is_full(stuck)) << stall;
    EXPECT_FALSE(one.sender.is_full(other.socket.address()));

    // The port is still one port, and still this node's alone.
    EXPECT_EQ(other.last.from.port, one.socket.address().port);
    for (int caller = 0; caller < 20; ++caller) {
      Station().send(other.last.from, {{1}});
      ASSERT_EQ(one.receive(1).size(), 1);
    }
    EXPECT_THROW(UdpSocket{one.socket.address()}, std::system_error);

    ASSERT_TRUE(TestNetwork::run("ip link del wan"));
    EXPECT_TRUE(eventually([&] { return one.sender.flush(), !one.sender.has_sidings(); }));
  }
}

TEST(Udp, SegmentsAgainOnceTheKernelNoLongerRefuses) {
  Station one;
  const UdpSocket other(Address::v4(kLoopback, 0));
  other.set_option(SOL_UDP, UDP_GRO, 1);
  const auto arrives_as_a_run = [&] {
    one.send(other.address(), std::vector(2, Bytes(100)));
    ssize_t largest = 0;
    for (ssize_t size = 0; size >= 0; largest = std::max(largest, size)) {
      size = recv(other.descriptor(), nullptr, 0, MSG_TRUNC);
    }
    return largest == 200;
  };
  one.socket.set_option(SOL_SOCKET, SO_NO_CHECK, 1);
  EXPECT_FALSE(arrives_as_a_run());
  EXPECT_FALSE(arrives_as_a_run());
  one.socket.set_option(SOL_SOCKET, SO_NO_CHECK, 0);
  EXPECT_TRUE(eventually(arrives_as_a_run));
}

TEST(LocalLines, SendsFromTheAddressThatReachesThePeer) {
  const TestNetwork network(
      "ip link add wan type veth peer name far && ip link set far up && ip link set wan up && "
      "for a in '169.254.7.7/16 scope link' 192.0.2.7/24 10.0.0.7/24 '2001:db8:1::7/64 nodad' "
      "'2001:db8:2::7/64 nodad preferred_lft 0' 'fd00:1::7/64 nodad'; "
      "do ip addr add dev wan $a; done");
  if (!network) GTEST_SKIP() << "needs root and iproute2";
  const LocalLines lines({std::string("wan")});
  const auto source_for = [&](const char* to) {
    return lines.origin(0, *Address::parse(to)).value().address.to_string();
  };
  // With no route in the main table, as where a rule routes by the line's address.
  EXPECT_EQ(source_for("198.51.100.1:9"), "192.0.2.7:0");
  EXPECT_EQ(source_for("[2001:db8:9::1]:9"), "[2001:db8:1::7]:0");

  ASSERT_TRUE(TestNetwork::run(
      "ip route add default via 10.0.0.1 && ip route add default via 2001:db8:1::1"));
  EXPECT_EQ(source_for("198.51.100.1:9"), "10.0.0.7:0");
  EXPECT_EQ(source_for("169.254.1.1:9"), "169.254.7.7:0");
  EXPECT_EQ(source_for("[2001:db8:9::1]:9"), "[2001:db8:1::7]:0");
  EXPECT_EQ(source_for("[fd00:9::1]:9"), "[fd00:1::7]:0");
}

TEST(PortRotation, TriesASilentPeerFromNewPortsAndLeavesTheOthers) {
  PortRotation ports;
  const PortRotation::Flow sound{0, Address::v4(1, 1)};
  const PortRotation::Flow silent{1, Address::v4(1, 1)};
  LocalTime now{1h};
  const auto run_for = [&](Duration span, bool both_answer) {
    for (const LocalTime end = now + span; now < end; now += 100ms) {
      EXPECT_EQ(ports.note_sent(now, sound), 0);
      ports.note_sent(now, silent);
      ports.note_heard(sound, 0);
      if (both_answer) ports.note_heard(silent, ports.port_of(silent));
      ports.forget_idle(now);
    }
  };
  run_for(4s, false);
  EXPECT_EQ(ports.port_of(silent), 0);
  run_for(8s, false);
  EXPECT_EQ(ports.port_of(silent), 2);
  run_for(10min, true);
  EXPECT_EQ(ports.port_of(silent), 2);
  EXPECT_FALSE(ports.is_in_use(1));
  ports.forget_idle(now + 10min);
  EXPECT_FALSE(ports.is_in_use(2));
}

TEST(PortRotation, AChosenPortIsLeftOnlyForOneThatIsAnswered) {
  for (const bool is_chosen_broken : {false, true}) {
    PortRotation ports(true);
    const PortRotation::Flow flow{0, Address::v4(1, 1)};
    for (LocalTime now{}; now < LocalTime{1min}; now += 100ms) {
      const PortRotation::Turn port = ports.note_sent(now, flow);
      if (now > LocalTime{30s} && (port != 0) == is_chosen_broken) ports.note_heard(flow, port);
      if (now < LocalTime{20s} || now > LocalTime{32s}) {
        ASSERT_EQ(port != 0, is_chosen_broken && now > LocalTime{32s});
      }
    }
  }
}

TEST(Udp, AFirewallOrAMissingRouteCostsOnlyItsOwnDatagrams) {
  const TestNetwork network(
      "ip route add prohibit 192.0.2.1 && ip route add blackhole 192.0.2.2 && nft 'add table wall; "
      "add chain wall out { type filter hook output priority 0; }; "
      "add rule wall out ip daddr 127.0.0.9 drop'");
  if (!network) GTEST_SKIP() << "needs root, iproute2 and nftables";
  Station one(Address{});
  Station other;
  const Address closed_port = Station().socket.address();
  for (const char* text :
       {"127.0.0.9:9", "192.0.2.1:9", "192.0.2.2:9", "192.0.2.3:9", "[2001:db8::1]:9"}) {
    for (const Address& to : {closed_port, *Address::parse(text)}) {
      for (int i = 0; i < 3; ++i) one.sender.add(to, 1)[0] = 0;
    }
    one.send(other.socket.address(), mixed_sizes());
    EXPECT_EQ(other.receive(mixed_sizes().size()), mixed_sizes()) << text;
    EXPECT_EQ(one.sender.take_failures().datagrams, 3) << text;
  }
}

TEST(Udp, ABadDestinationCostsOnlyItsOwnDatagrams) {
  Station one;
  Station other;
  one.sender.add(other.socket.address(), 1)[0] = 1;
  one.sender.add(Address::v4(kLoopback, 0), 1)[0] = 2;
  one.sender.add(*Address::parse("[::1]:9"), 1)[0] = 3;
  one.send(other.socket.address(), {{4}});
  EXPECT_EQ(other.receive(2), (std::vector<Bytes>{{1}, {4}}));
  EXPECT_EQ(one.sender.take_failures().datagrams, 2);
}

TEST(Udp, AnswersFromTheAddressThatWasCalled) {
  Station server(Address{});
  Station client;
  const Address second = Address::v4(kLoopback + 1, server.socket.address().port);
  client.send(second, {{1}});
  ASSERT_EQ(server.receive(1).size(), 1);
  server.send(server.last.from, {{2}, {3}}, server.last.to);
  ASSERT_EQ(client.receive(2).size(), 2);
  EXPECT_EQ(client.last.from, second);
}

TEST(Udp, ATakenPortIsNamed) {
  const UdpSocket first(Address::v4(kLoopback, 0));
  EXPECT_THAT(
      [&] { const UdpSocket second(first.address()); },
      testing::ThrowsMessage<std::system_error>(testing::HasSubstr(first.address().to_string())));
}

TEST(ReplyAddresses, KeepsAPeerInUseThroughAFloodAndForgetsAQuietOne) {
  ReplyAddresses table;
  const LocalTime now{};
  const Address peer = Address::v4(1, 1);
  const Address local = Address::v4(2, 0);
  table.note(now, peer, local);
  for (std::uint32_t junk = 0; junk < 50'000; ++junk) {
    table.note(now, Address::v4(junk, 2), Address::v4(3, 0));
    if (junk % 1000 == 0) table.source_for(now, peer);
  }
  EXPECT_EQ(table.source_for(now, peer), local);
  EXPECT_EQ(table.source_for(now, Address::v4(0, 2)), Address{});
  EXPECT_EQ(table.source_for(now + 2s, peer), Address{});
}

TEST(UdpReceiver, EmptyDatagramsDoNotPassForAnEmptySocket) {
  Station station;
  const SocketAddress name(station.socket.address());
  for (int i = 0; i <= 100; ++i)
    sendto(station.socket.descriptor(), "x", i / 100, 0, name.get(), name.size());
  Bytes last;
  while (const ReceivedDatagram* datagram = station.receiver.next())
    last.assign(datagram->bytes.begin(), datagram->bytes.end());
  EXPECT_EQ(last, Bytes{'x'});
}

TEST(UdpReceiver, TellsWhereTheKernelDroppedDatagrams) {
  const UdpSocket socket(Address::v4(kLoopback, 0));
  socket.set_option(SOL_SOCKET, SO_RCVBUF, 1);
  UdpReceiver receiver(socket);
  const SocketAddress name(socket.address());
  const auto send = [&] { sendto(socket.descriptor(), "x", 1, 0, name.get(), name.size()); };
  for (int i = 0; i < 100; ++i) send();
  unsigned received = 0;
  for (const ReceivedDatagram* datagram = nullptr; (datagram = receiver.next()) != nullptr;) {
    EXPECT_EQ(datagram->drops, 0);
    ++received;
  }
  ASSERT_LT(received, 100);
  send();
  const ReceivedDatagram* after = nullptr;
  ASSERT_TRUE(eventually([&] { return (after = receiver.next()) != nullptr; }));
  EXPECT_EQ(after->drops, 100 - received);
}

TEST(ArrivalClock, AFreezeJustAfterTheSocketWasFoundEmptyLeavesTheBacklogItsTimes) {
  const LocalTime start{100s};
  const UtcTime date{1000s};
  ArrivalClock clock;
  clock.handle_read(start, date, true);
  clock.handle_read(start + 500ms, date + 500ms, true);
  clock.handle_read(start + 501ms, date + 501ms, true);
  EXPECT_EQ(clock.arrival(date + 100ms), start + 100ms);
}

TEST(ArrivalClock, UsesAStampOnlyWhileTheDateKeepsPace) {
  const LocalTime start{5s};
  const UtcTime date{1000h};
  ArrivalClock clock;
  clock.handle_read(start, date, true);
  EXPECT_EQ(clock.arrival(date - 1ms), start);

  clock.handle_read(start + 10ms, date + 10ms, true);
  EXPECT_EQ(clock.arrival(date + 4ms), start + 4ms);
  EXPECT_EQ(clock.doubt(date + 4ms), 0ms);
  EXPECT_EQ(clock.arrival(date - 1s), start + 10ms);
  EXPECT_EQ(clock.arrival(date + 1s), start + 10ms);

  // Someone set the date 3 ms on, which would make this arrival look 3 ms older.
  clock.handle_read(start + 20ms, date + 23ms, true);
  EXPECT_EQ(clock.arrival(date + 15ms), start + 20ms);
  EXPECT_EQ(clock.doubt(date + 15ms), 10ms);
}

TEST(ArrivalClock, KnowsABacklogsAgeAfterALongFreezeOnADriftingClock) {
  const LocalTime start{5s};
  const UtcTime date{1000h};
  ArrivalClock clock;
  clock.handle_read(start, date, true);
  clock.handle_read(start + 6s, date + 6s + 600us, false);
  EXPECT_GE(clock.arrival(date + 1s), start + 1s - 100us);
  EXPECT_LE(clock.arrival(date + 1s), start + 1s + 1ms);
}

TEST(HostPort, ReadsNamesAndNumbers) {
  for (const char* text : {"relay.example.net:7000", "192.0.2.1:1", "[2001:db8::1]:7000", ":80"}) {
    EXPECT_EQ(HostPort::parse(text).value().to_string(), text);
  }
  for (const char* text : {"relay", "relay:", "relay:70000", "::1:7000", "udp://a:1", "[a]:1"}) {
    EXPECT_FALSE(HostPort::parse(text)) << text;
  }
  EXPECT_THAT(resolve({"localhost", 9}), testing::Contains(Address::v4(kLoopback, 9)));
}

TEST(OsClock, NeverWakesEarly) {
  const LocalTime time = local_now() + 5ms;
  sleep_until(time);
  EXPECT_GE(local_now(), time);
}

}  // namespace
}  // namespace lockstep
