// Feeds that a reload gives to sources whose links stay up, in virtual time.

#include <gmock/gmock.h>

#include "core/ts/test_stream.h"
#include "lab/virtual/test_node.h"

namespace lockstep::test {
namespace {

/// Only the feed that is added has an encoder.
class Reloaded final : public TestNode {
 public:
  Reloaded(TestNetwork& test_network, const Credentials& key, std::vector<Address> join,
           std::vector<FeedSettings> feeds)
      : TestNode(test_network, test_network.new_address(),
                 {{.region = "region", .join = std::move(join)},
                  key,
                  digest_of(encode(test_network.random.next())),
                  std::move(feeds)}) {}

  void add_feed(const std::string& feed) {
    const std::string name = node.links().credentials().certificate.name;
    node.replace_credentials(network.now, source_key(name, {"studio", feed}, kTestDate + 1s));
    node.set_feeds(network.now, {{.name = "studio"}, {.name = feed}});
    added_ = node.feed(feed);
    added_at_ = network.now;
  }

  static Credentials source_key(const std::string& name, const std::vector<std::string>& feeds,
                                UtcTime issued = kTestDate) {
    return test_authority().admit_source(name, feeds, seed_of(name), issued, issued + 2400h);
  }

  void play(const std::string& /*feed*/, const FramePtr& /*frame*/) override { ++played; }

  size_t played = 0;

 private:
  LocalTime read_input(LocalTime now) override {
    if (added_ == nullptr) return kNever;
    while (now >= added_at_ + stream_.time()) {
      added_->input().handle_bytes(now, now, stream_.next_frame());
    }
    return added_at_ + stream_.time();
  }

  Node* added_ = nullptr;
  LocalTime added_at_{};
  ts::TestStream stream_{{.picture_bytes = 2000, .keyframe_bytes = 6000}};
};

TEST(AddedFeed, PlaysAndHasItsStandbyEvenIfItIsNamedLikeTheSet) {
  for (const std::string feed : {"final", "cup"}) {
    TestNetwork network;
    Reloaded relay(network, test_credentials("relay", Role::kRelay), {}, {});
    const std::vector join{relay.address};
    Reloaded lyon(network, Reloaded::source_key("lyon", {"studio"}), join, {{.name = "studio"}});
    Reloaded nice(network, Reloaded::source_key("nice", {"studio"}), join, {{.name = "studio"}});
    Reloaded oslo(network, test_credentials("oslo", Role::kEdge), join, {{.name = feed}});
    const auto plays = [&] {
      network.run_for(10s);
      oslo.played = 0;
      network.run_for(1s);
      return oslo.played > 20;
    };
    ASSERT_FALSE(plays());
    lyon.add_feed(feed);
    nice.add_feed(feed);
    ASSERT_TRUE(plays()) << feed << oslo.log();
    const bool lyon_leads = lyon.node.status(network.now, feed).state != NodeState::kStandby;
    (lyon_leads ? lyon : nice).frozen_until = kNever;
    EXPECT_TRUE(plays()) << feed << oslo.log();
  }
}

}  // namespace
}  // namespace lockstep::test
