#include "core/host/outbox.h"

#include <gtest/gtest.h>

#include "core/host/messages.h"
#include "core/link/test_network.h"

namespace lockstep {
namespace {

class OutboxTest : public testing::Test {
 protected:
  OutboxTest() {
    edge_.dialling = {relay_.address};
    network_.run_for(1s);
  }

  /// What arrives of messages that were sent in one turn, a datagram each.
  std::vector<Bytes> datagrams_of(const std::vector<Bytes>& messages) {
    outbox_.gather(network_.now, [&] {
      for (const Bytes& message : messages)
        EXPECT_TRUE(outbox_.send(network_.now, Path{relay_.id()}, message, {}));
    });
    network_.run_for(20ms);
    return std::exchange(relay_.messages, {});
  }

  static Bytes probe_of(size_t size) {
    Bytes message(size, static_cast<std::uint8_t>(size));
    message[0] = static_cast<std::uint8_t>(TreeMessage::kProbe);
    return message;
  }

 private:
  test::TestNetwork network_;
  test::LinkHost relay_{network_, "relay"};
  test::LinkHost edge_{network_, "edge", Role::kEdge};
  Outbox outbox_{edge_.links};
};

TEST_F(OutboxTest, SmallMessagesShareDatagramsOfASafeSizeAndKeepTheirOrder) {
  std::vector<Bytes> sent;
  for (size_t size = 1; size <= 64; ++size) sent.push_back(probe_of(size));
  const std::vector<Bytes> datagrams = datagrams_of(sent);
  EXPECT_EQ(datagrams.size(), 2);
  std::vector<Bytes> heard;
  for (const Bytes& datagram : datagrams) {
    EXPECT_LE(datagram.size(), kSafeMessageBytes);
    ASSERT_EQ(static_cast<HostMessage>(datagram[0]), HostMessage::kBundle);
    for (ByteView body = ByteView(datagram).subspan(1); !body.empty();) {
      const ByteView message = take_bundled(body);
      heard.emplace_back(message.begin(), message.end());
    }
  }
  EXPECT_EQ(heard, sent);
}

TEST_F(OutboxTest, LoneAndLargeMessagesGoAsTheyAre) {
  const std::vector sent{probe_of(10), probe_of(kSafeMessageBytes), probe_of(20)};
  EXPECT_EQ(datagrams_of(sent), sent);
}

TEST(Bundle, EndsWhereItIsMalformed) {
  for (const Bytes& bytes : {Bytes{}, Bytes{1}, Bytes{0, 0, 7}, Bytes{2, 0, 7}, Bytes{255, 255}}) {
    ByteView body = bytes;
    EXPECT_TRUE(take_bundled(body).empty());
  }
}

}  // namespace
}  // namespace lockstep
