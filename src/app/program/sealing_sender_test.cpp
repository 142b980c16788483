#include "app/program/sealing_sender.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>

#include <cstring>
#include <future>
#include <random>

#include "core/link/wire.h"
#include "os/net/test_helpers.h"
#include "os/net/test_network.h"
#include "os/net/udp_receiver.h"

namespace lockstep {
namespace {

const Address kAnyLocalPort = Address::v4(0x7f000001, 0);
constexpr int kStuck = 70;

// ThreadSanitizer's _exit() waits for a second, and the alarm has less.
void exit_as_stuck(std::string_view /*stack*/) { syscall(SYS_exit_group, kStuck); }

/// Calls `before` for each datagram that it seals.
class WatchedGcm final : public Gcm {
 public:
  explicit WatchedGcm(std::function<void()> before) : before_(std::move(before)) {}

  void seal(const Iv& iv, ByteView associated, MutableBytes text, Tag tag) override {
    before_();
    real_->seal(iv, associated, text, tag);
  }
  bool open(const Iv& /*iv*/, ByteView /*associated*/, MutableBytes /*text*/,
            Tag /*tag*/) override {
    return false;
  }
  [[nodiscard]] std::shared_ptr<Gcm> clone() const override { return nullptr; }

 private:
  std::function<void()> before_;
  std::shared_ptr<Gcm> real_ = make_openssl_gcm({});
};

Cipher key_that_calls(std::function<void()> before) {
  return Cipher(std::make_shared<WatchedGcm>(std::move(before)));
}

struct Listener {
  /// Whether all that was sent to it comes, in order and sealed.
  bool hears_all() {
    bool is_right = true;
    const auto has_heard_enough = [&] {
      while (const ReceivedDatagram* datagram = receiver.next()) {
        const MutableBytes text = datagram->bytes.subspan(sizeof(wire::DataHeader));
        is_right &= opener.open(heard, text) && text[0] == static_cast<std::uint8_t>(heard);
        ++heard;
      }
      return heard >= sent;
    };
    return eventually(has_heard_enough) && is_right && heard == sent;
  }

  UdpSocket socket{kAnyLocalPort};
  UdpReceiver receiver{socket};
  Address address = socket.address();
  Cipher opener{SecretSeed{}};
  std::uint32_t sent = 0;
  std::uint32_t heard = 0;
};

struct Server {
  explicit Server(const Address& listen = kAnyLocalPort) : socket(listen) {
    EXPECT_TRUE(eventually([this] { return use_thread(true); }));
  }

  bool use_thread(bool is_wanted) {
    const SpareThread::Terms terms{.alarm = exit_as_stuck};
    return sender.use_thread(is_wanted ? std::optional(terms) : std::nullopt);
  }

  void add(Listener& to, const Cipher& key, size_t count = 1, size_t size = 1200) {
    while (count > 0) {
      const MutableBytes room = sender.add(to.address, size, {}, count);
      for (size_t at = 0; at < room.size(); at += size, --count, ++to.sent) {
        std::ranges::fill(room.subspan(at, size), static_cast<std::uint8_t>(to.sent));
        const wire::DataHeader header{{wire::PacketType::kData, 0}, {0, 0, to.sent}};
        std::memcpy(&room[at], &header, sizeof header);
      }
      sender.seal(key, room, size);
    }
  }

  UdpSocket socket;
  SealingSender sender{socket};
};

TEST(SealingSender, KeepsEachPeersOrderWhicheverThreadSends) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed)
  std::array<Listener, 12> peers;
  const std::thread::id host = std::this_thread::get_id();
  // They are not atomic, so ThreadSanitizer sees it if two threads ever seal at once.
  std::array<size_t, 2> sealed_by{};
  Server server;
  for (int round = 0; round < 60; ++round) {
    const Cipher key = key_that_calls([&] { ++sealed_by.at(std::this_thread::get_id() == host); });
    for (int turn = 0; turn < 3; ++turn) {
      server.use_thread(round > 0 && random() % 3 != 0);
      for (Listener& peer : peers) {
        server.add(peer, key, random() % 2 * (random() % 3), 30 + (random() % 100));
        server.add(peer, key, turn == round % 3 ? 20 + (random() % 10) : 0);
        if (random() % 4 == 0) server.sender.end_run();
      }
      server.sender.flush();
    }
    for (Listener& peer : peers) ASSERT_TRUE(peer.hears_all()) << round;
  }
  server.sender.stop_thread();
  EXPECT_THAT(sealed_by, testing::Each(testing::Gt(0)));
}

TEST(SealingSender, TheHostWaitsForAThreadThatIsBehindAndDoesNotOvertakeIt) {
  std::promise<void> gate;
  Listener peer;
  Server server;
  server.add(peer, key_that_calls([opened = gate.get_future().share()] { opened.wait(); }));
  server.sender.flush();
  sleep_until(local_now() + 10ms);
  server.use_thread(false);
  server.add(peer, Cipher(SecretSeed{}));
  const auto flushed = std::async(std::launch::async, [&] { server.sender.flush(); });
  EXPECT_EQ(flushed.wait_for(20ms), std::future_status::timeout);
  gate.set_value();
  flushed.wait();
  EXPECT_TRUE(peer.hears_all());
}

TEST(SealingSender, KeepsAKeyUntilItsBatchHasLeftAndSendsAllBeforeItStops) {
  std::promise<void> gate;
  Listener peer;
  Server server;
  auto held = std::make_shared<std::future<void>>(gate.get_future());
  const std::weak_ptr<void> key = held;
  server.add(peer, key_that_calls([opened = std::move(held)] { opened->wait(); }), 40);
  server.sender.flush();
  EXPECT_FALSE(key.expired());
  gate.set_value();
  server.sender.stop_thread();
  EXPECT_TRUE(peer.hears_all());
  server.sender.flush();
  EXPECT_TRUE(key.expired());
}

TEST(SealingSender, ReportsWhatItsThreadCouldNotSend) {
  Listener peer;
  peer.address = *Address::parse("[::1]:9");
  Server server;
  for (const size_t count : {3, 4}) {
    server.add(peer, Cipher(SecretSeed{}), count);
    server.sender.flush();
  }
  server.sender.stop_thread();
  const SendFailures failures = server.sender.take_failures();
  EXPECT_EQ(failures.datagrams, 7);
  EXPECT_EQ(failures.to, peer.address);
}

TEST(SealingSender, TellsTheHostOfAPeerThatIsFullAndServesTheOthers) {
  const TestNetwork network(
      "ip link add wan type veth peer name far && ip link set far up && "
      "ip addr add 192.0.2.1/24 dev wan && ip link set wan up && "
      "ip ntable change name arp_cache dev wan queue 10000 retrans 60000");
  if (!network) GTEST_SKIP() << "needs root and iproute2";
  const Cipher key(SecretSeed{});
  Listener stuck;
  stuck.address = *Address::parse("192.0.2.9:9");
  Listener sound;
  Server server(Address{});
  server.socket.set_option(SOL_SOCKET, SO_SNDBUF, 212'992);
  for (int round = 0; round < 20; ++round) {
    server.add(stuck, key, 100);
    server.add(sound, key, 10);
    server.sender.flush();
    ASSERT_TRUE(sound.hears_all());
  }

  // The host goes to sleep while the thread is at work, and must still come to wait for room.
  std::promise<void> gate;
  server.add(stuck, key_that_calls([opened = gate.get_future().share()] { opened.wait(); }));
  server.sender.flush();
  std::vector<pollfd> watched;
  server.sender.watch(watched);
  gate.set_value();
  ASSERT_EQ(poll(watched.data(), watched.size(), 30'000), 1);
  watched.clear();
  server.sender.watch(watched);
  EXPECT_THAT(watched, testing::ElementsAre(testing::Field(&pollfd::events, POLLOUT)));
  EXPECT_TRUE(server.sender.is_any_full());
  EXPECT_TRUE(server.sender.is_full(stuck.address, {}));
  EXPECT_FALSE(server.sender.is_full(sound.address, {}));
}

TEST(SealingSenderDeathTest, AThreadThatIsStuckEndsTheProcess) {
  const auto get_stuck = [] {
    Listener peer;
    Server server;
    server.add(peer, key_that_calls([] { std::this_thread::sleep_for(1h); }));
    server.sender.flush();
  };
  EXPECT_EXIT(get_stuck(), testing::ExitedWithCode(kStuck), "");
}

}  // namespace
}  // namespace lockstep
