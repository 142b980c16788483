#include "core/host/message_queue.h"

#include <gmock/gmock.h>

namespace lockstep {
namespace {

TEST(MessageQueue, KeepsCopiedAndLastingMessagesInOrder) {
  const Bytes lasting{4, 5, 6};
  MessageQueue<int> queue;
  queue.push(1, Bytes{1}, Bytes{2});
  queue.push_lasting(2, lasting);
  queue.push(3, Bytes{7});
  queue.push_lasting(3, lasting);
  queue.push(4, Bytes{8, 9});
  queue.drop_if([](int label) { return label == 3; });

  std::vector<Bytes> drained;
  queue.drain([&](int label, ByteView message) {
    EXPECT_EQ(message.data() == lasting.data(), label == 2);
    drained.emplace_back(message.begin(), message.end());
  });
  EXPECT_THAT(drained, testing::ElementsAre(Bytes{1, 2}, lasting, Bytes{8, 9}));
}

}  // namespace
}  // namespace lockstep
