#include "os/io/srt_peers.h"

#include <gmock/gmock.h>
#include <poll.h>

#include "core/base/codec.h"
#include "os/net/socket_address.h"

namespace lockstep::io {
namespace {

constexpr std::uint8_t kHandshake = 0;
constexpr std::uint8_t kAck = 2;
constexpr std::uint8_t kShutdown = 5;

Bytes control_packet(std::uint8_t type, std::uint8_t id) {
  return {0x80, type, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 2, 3, id, 0, 0, 0, 0};
}

/// The test sends in libsrt's place, and gives the time.
class SrtPeersTest : public testing::Test {
 protected:
  SrtPeersTest() { start(); }

  void start() {
    UdpSocket socket(own);
    own = socket.address();
    descriptor = socket.descriptor();
    peers.emplace(std::move(socket));
  }
  void restart() {
    const Bytes saved = take_unsaved_srt_peers().value_or(Bytes{});
    peers.reset();
    restore_srt_peers(saved);
    start();
  }
  void send(const Bytes& packet) {
    const SocketAddress to(encoder.address());
    sendto(descriptor, packet.data(), packet.size(), 0, to.get(), to.size());
    ASSERT_EQ(receive(), packet);
    peers->tend(now);
  }
  Bytes receive(int wait_ms = 5000) {
    pollfd watched{.fd = encoder.descriptor(), .events = POLLIN};
    if (poll(&watched, 1, wait_ms) != 1) return {};
    Bytes packet(100);
    SocketAddress from;
    socklen_t size = sizeof from;
    packet.resize(recvfrom(watched.fd, packet.data(), packet.size(), 0, from.get(), &size));
    EXPECT_EQ(from.address(), own) << "libsrt heeds only the address that it has called";
    return packet;
  }

  LocalTime now{};
  Address own = Address::v4(0x7f000001, 0);
  UdpSocket encoder{Address::v4(0x7f000002, 0)};
  int descriptor = -1;
  std::optional<SrtPeers> peers;
};

TEST_F(SrtPeersTest, TheNextRunHangsUpOnThoseWhoWereConnectedAndThenStops) {
  send(control_packet(kAck, 1));
  peers->tend(now += 10s);
  send(control_packet(kHandshake, 2));
  send(control_packet(kAck, 3));
  restart();
  EXPECT_EQ(take_unsaved_srt_peers(), std::nullopt) << "this run may be killed at once too";
  for (int time = 0; time < 10; ++time) {
    peers->tend(now += 100ms);
    ASSERT_EQ(receive(), control_packet(kShutdown, 3));
  }
  peers->tend(now += 100ms);
  EXPECT_THAT(receive(0), testing::IsEmpty());
}

TEST_F(SrtPeersTest, ACallersNextRunHangsUpFromItsOldPortForASecond) {
  // Opened now, so that it cannot come by the old port.
  UdpSocket next(Address::v4(0, 0));
  UdpSocket socket(Address::v4(0, 0));
  own.port = socket.address().port;
  descriptor = socket.descriptor();
  peers.emplace(std::move(socket), encoder.address());
  send(control_packet(kAck, 1));
  const Bytes saved = take_unsaved_srt_peers().value_or(Bytes{});
  peers.reset();
  restore_srt_peers(saved);
  peers.emplace(std::move(next), encoder.address());
  for (int time = 0; time < 10; ++time) {
    for (int half = 0; half < 2; ++half) peers->tend(now += 50ms);
    ASSERT_EQ(receive(), control_packet(kShutdown, 1));
    ASSERT_THAT(receive(0), testing::IsEmpty()) << "one short outage must not take them all";
  }
  peers->tend(now += 100ms);
  EXPECT_THAT(receive(0), testing::IsEmpty());
}

TEST_F(SrtPeersTest, ACallFromAPortThatLibsrtHasBoundIsOnRecordToo) {
  peers.reset();
  EXPECT_FALSE(UdpSocket::bound_to(own));
  const UdpSocket libsrts(own);
  descriptor = libsrts.descriptor();
  peers.emplace(UdpSocket::bound_to(own).value(), encoder.address());
  send(control_packet(kAck, 1));
  restore_srt_peers(take_unsaved_srt_peers().value());
  peers.emplace(UdpSocket::bound_to(own).value(), encoder.address());
  peers->tend(now);
  ASSERT_EQ(receive(), control_packet(kShutdown, 1));
  EXPECT_THAT(receive(0), testing::IsEmpty());
}

TEST_F(SrtPeersTest, AllCallsFromOnePortAreOnRecordWhicheverReadsTheCopies) {
  peers.reset();
  const UdpSocket libsrts(own);
  const UdpSocket other(Address::v4(0x7f000003, 0));
  std::array calls{SrtPeers::of_shared_port(own, other.address()),
                   SrtPeers::of_shared_port(own, encoder.address())};
  const SrtPeers::Hold hold = calls[1]->hold(now, encoder.address());
  const Bytes packet = control_packet(kAck, 1);
  const SocketAddress to(encoder.address());
  sendto(libsrts.descriptor(), packet.data(), packet.size(), 0, to.get(), to.size());
  ASSERT_EQ(receive(), packet);
  calls[0]->tend(now);
  const Bytes saved = take_unsaved_srt_peers().value();
  calls = {};
  restore_srt_peers(saved);
  SrtPeers::of_shared_port(own, encoder.address())->tend(now);
  EXPECT_EQ(receive(), control_packet(kShutdown, 1));
}

TEST_F(SrtPeersTest, AReceiverStaysOnRecordThoughOnlyItsFirstPacketsAreCopied) {
  const SrtPeers::Hold hold = peers->hold(now, encoder.address());
  send(control_packet(kAck, 1));
  // A copy of this one would put it on record too.
  send(control_packet(kAck, 2));
  peers->tend(now += 1min);
  restart();
  peers->tend(now);
  ASSERT_EQ(receive(), control_packet(kShutdown, 1));
  EXPECT_THAT(receive(0), testing::IsEmpty());
}

TEST_F(SrtPeersTest, AReceiverThatHasLeftOrCalledAgainIsForgotten) {
  SrtPeers::Hold hold;
  for (const std::uint8_t id : {1, 2}) {
    hold = peers->hold(now, encoder.address());
    send(control_packet(kAck, id));
  }
  const auto stored = [] {
    return decode<std::vector<SrtConnection>>(take_unsaved_srt_peers().value()).value();
  };
  const std::vector<SrtConnection> connections = stored();
  ASSERT_EQ(connections.size(), 1);
  EXPECT_EQ(connections[0].peer_id.back(), 2);
  hold.reset();
  peers->tend(now += 10s);
  EXPECT_THAT(stored(), testing::IsEmpty());
}

TEST_F(SrtPeersTest, SparesACallerThatIsBackWithTheSameId) {
  send(control_packet(kAck, 1));
  restart();
  peers->tend(now);
  ASSERT_EQ(receive(), control_packet(kShutdown, 1));
  send(control_packet(kHandshake, 1));
  peers->tend(now += 1s);
  EXPECT_THAT(receive(0), testing::IsEmpty());
}

}  // namespace
}  // namespace lockstep::io
