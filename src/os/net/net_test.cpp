#include <gmock/gmock.h>
#include <poll.h>

#include <algorithm>

#include "os/net/os_clock.h"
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
  for (pollfd room{.fd = one.socket.descriptor(), .events = POLLOUT};
       one.sender.blocked() && poll(&room, 1, 5000) > 0;) {
    one.sender.flush();
  }
  ASSERT_EQ(one.sender.take_failures().datagrams, 0);
  EXPECT_EQ(other.receive(mixed_sizes().size()), mixed_sizes());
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
