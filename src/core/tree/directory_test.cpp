#include "core/tree/directory.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/tree/test_tree.h"

namespace lockstep::test {
namespace {

class Keeper final : public TreeHost {
 public:
  using TreeHost::TreeHost;

  void handle_message(LocalTime now, LocalTime /*arrived*/, const Peer& from, Path /*path*/,
                      ByteView message) override {
    if (static_cast<TreeMessage>(message[0]) == TreeMessage::kAskDirectory) {
      directory.handle_request(now, from.id,
                               decode_body<DirectoryRequest>(message.subspan(1)).value());
    } else {
      ++pages_received;
      directory.handle_page(decode_body<Signed<DirectoryPage>>(message.subspan(1)).value());
    }
  }
  void announce(size_t relay, std::uint16_t port, const std::string& region = "europe") {
    directory.handle_announcement(network.now,
                                  {node_id(fmt::format("relay-{}", relay)), Role::kRelay,
                                   Address::v4(0x0b000000U + relay, port)},
                                  {.region = region});
  }

  int pages_received = 0;
};

class DirectoryTest : public testing::Test {
 protected:
  DirectoryTest() {
    edge.dialling = {main.address, spare.address};
    main.context.leading = spare.context.leading = true;
    network.run_for(1s);
  }

  /// Returns how many pages the edge was sent before it had the source's list.
  int follow(Keeper& source) {
    network.run_for(1s);
    source.directory.tick(network.now, source.routes);
    for (int round = 0; round < 40 && edge.directory.version() < source.directory.version();
         ++round) {
      edge.directory.handle_version(network.now, source.id(), source.directory.version());
      network.run_for(1s);
    }
    EXPECT_EQ(encode(edge.directory.servers()), encode(source.directory.servers()));
    return std::exchange(edge.pages_received, 0);
  }

  TestNetwork network;
  Keeper main{network, "main", Role::kSource};
  Keeper spare{network, "spare", Role::kSource};
  Keeper edge{network, "edge", Role::kEdge};
};

TEST_F(DirectoryTest, AChangeCostsOnePageHoweverLongTheList) {
  for (size_t relay = 0; relay < 900; ++relay) main.announce(relay, 7000);
  EXPECT_GT(follow(main), 40);
  main.announce(450, 7001);
  EXPECT_EQ(follow(main), 1);
  main.announce(900, 7000);
  EXPECT_EQ(follow(main), 1);
}

TEST_F(DirectoryTest, TheListArrivesWholeThroughLossChangesAndTwoLeaders) {
  network.loss = 0.2;
  Random random(1);
  for (int round = 0; round < 200; ++round) {
    Keeper& source = random.chance(0.8) ? main : spare;
    // Regions of many lengths make pages overflow, and servers that fall silent are forgotten.
    for (auto left = 1 + random.below(20); left > 0; --left) {
      source.announce(random.below(300), 7000 + round, std::string(random.below(48), 'r'));
    }
    follow(source);
    ASSERT_FALSE(HasFailure()) << round;
  }
}

}  // namespace
}  // namespace lockstep::test
