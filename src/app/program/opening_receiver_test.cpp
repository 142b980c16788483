#include "app/program/opening_receiver.h"

#include <gmock/gmock.h>

#include <cstring>
#include <random>

#include "core/link/wire.h"
#include "os/net/test_helpers.h"
#include "os/net/udp_sender.h"

namespace lockstep {
namespace {

constexpr KeySerial kSerial{7};
constexpr wire::Index kKnownIndex = 1;

class OpeningReceiverTest : public testing::Test {
 protected:
  /// The next datagram in turn, whose text is made of its number.
  void send(wire::Index index = kKnownIndex, const SecretSeed& key = {}) {
    Bytes& datagram = on_the_way.emplace_back(200, static_cast<std::uint8_t>(sent));
    const wire::DataHeader header{{wire::PacketType::kData, index}, {0, 0, sent++}};
    std::memcpy(datagram.data(), &header, sizeof header);
    Cipher sealer(key);
    seal_datagrams(sealer, datagram, datagram.size());
    std::ranges::copy(datagram, sender.add(socket.address(), datagram.size()).begin());
    sender.flush();
  }

  bool use_thread(bool is_wanted) {
    const SpareThread::Terms terms{.alarm = [](std::string_view) { std::abort(); }};
    return receiver.use_thread(is_wanted ? std::optional(terms) : std::nullopt);
  }

  /// Takes up to `most` as a host would, and checks them. Returns how many had been opened.
  size_t take_turn(size_t most = SIZE_MAX) {
    std::vector<std::pair<ByteView, Bytes>> lasting;
    const auto end_turn = [&] {
      // The feeds' jobs read them only now.
      for (const auto& [bytes, expected] : std::exchange(lasting, {}))
        EXPECT_TRUE(std::ranges::equal(bytes, expected));
    };
    size_t opened = 0;
    receiver.begin_turn();
    for (size_t count = 0; count < most && !on_the_way.empty() && !HasFailure();) {
      const OpeningReceiver::Arrival arrival = receiver.next(lender);
      if (arrival.datagram == nullptr) {
        end_turn();
        std::vector<pollfd> watched;
        receiver.watch(watched);
        EXPECT_EQ(poll(watched.data(), watched.size(), 30'000), 1) << "nothing woke the host";
        receiver.begin_turn();
        continue;
      }
      Bytes expected = std::move(on_the_way.front());
      on_the_way.pop_front();
      if (arrival.opened_by != KeySerial::kNone) {
        EXPECT_EQ(arrival.opened_by, kSerial);
        EXPECT_TRUE(open_datagram(own_key, expected));
        ++opened;
      }
      EXPECT_THAT(arrival.datagram->bytes, testing::ElementsAreArray(expected));
      if (arrival.lasts) lasting.emplace_back(arrival.datagram->bytes, std::move(expected));
      ++count;
    }
    end_turn();
    return opened;
  }

  bool comes_to_open() {
    return eventually([this] { return use_thread(true) && (send(), take_turn() == 1); });
  }

  UdpSocket socket{Address::v4(0x7f000001, 0)};
  OpeningReceiver receiver{socket};
  UdpSocket peer{Address::v4(0x7f000001, 0)};
  UdpSender sender{peer};
  std::uint32_t sent = 0;
  std::deque<Bytes> on_the_way;
  Cipher own_key{make_openssl_gcm({})};
  bool has_session = true;
  OpeningReceiver::Lender lender = [this](std::uint32_t index) -> std::optional<LentKey> {
    if (index != kKnownIndex || !has_session) return std::nullopt;
    return LentKey{own_key.with_own_context(), kSerial};
  };
};

TEST_F(OpeningReceiverTest, KeepsOrderAndLosesNothingWhicheverThreadReads) {
  ASSERT_TRUE(comes_to_open());
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed)
  for (int turn = 0; turn < 400 && !HasFailure(); ++turn) {
    if (random() % 4 == 0) use_thread(random() % 3 != 0);
    if (random() % 50 == 0) receiver.forget_keys();
    for (size_t count = random() % 20; count > 0 && on_the_way.size() < 60; --count)
      send(random() % 8 == 0 ? 2 : kKnownIndex);
    take_turn(random() % 4 == 0 ? SIZE_MAX : random() % 8);
  }
  take_turn();
  EXPECT_THAT(on_the_way, testing::IsEmpty());
}

TEST_F(OpeningReceiverTest, PassesOnUntouchedWhatItsKeyDoesNotOpen) {
  ASSERT_TRUE(comes_to_open());
  send(kKnownIndex, Digest{1});
  EXPECT_EQ(take_turn(), 0);
}

TEST_F(OpeningReceiverTest, ForgetsTheKeyOfASessionThatHasEnded) {
  ASSERT_TRUE(comes_to_open());
  has_session = false;
  receiver.forget_keys();
  EXPECT_TRUE(eventually([this] { return send(), take_turn() == 0; }));
}

TEST_F(OpeningReceiverTest, LeavesTheSocketAloneOnceItHasStopped) {
  ASSERT_TRUE(comes_to_open());
  receiver.stop_thread();
  EXPECT_FALSE(use_thread(true));
  send();
  pollfd readable{.fd = socket.descriptor(), .events = POLLIN};
  EXPECT_EQ(poll(&readable, 1, 30'000), 1);
  EXPECT_EQ(take_turn(), 0);
}

}  // namespace
}  // namespace lockstep
