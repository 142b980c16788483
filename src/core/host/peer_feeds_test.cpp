#include "core/host/peer_feeds.h"

#include <gtest/gtest.h>

#include "core/link/test_network.h"

namespace lockstep {
namespace {

constexpr FeedTag kTag{5};

class PeerFeedsTest : public testing::Test {
 protected:
  PeerFeeds::Meaning* meaning_of(const Peer& peer, FeedTag tag) {
    return feeds.meaning_of(network.now, peer, tag);
  }
  static Peer source_named(const std::string& name) {
    return {.id = node_id(name),
            .certificate = test::test_credentials(name, Role::kSource).certificate};
  }

  test::TestNetwork network;
  test::LinkHost relay{network, "relay"};
  PeerFeeds feeds{relay.links};
  Peer source = source_named("source");
  /// Nothing reads through it.
  OpenFeed* open = reinterpret_cast<OpenFeed*>(this);
};

TEST_F(PeerFeedsTest, ATagLosesItsFeedWhenAFeedClosesOrTheTagIsUsedAgain) {
  EXPECT_EQ(meaning_of(source, kTag), nullptr);
  feeds.learn(network.now, source, {kTag, "one"});
  for (const FeedTag tag : {kTag, FeedTag::kSetsOwn}) {
    meaning_of(source, tag)->feed = open;
    EXPECT_EQ(meaning_of(source, tag)->feed, open);
    feeds.forget_open_feeds();
    EXPECT_EQ(meaning_of(source, tag)->feed, nullptr);
  }

  meaning_of(source, kTag)->feed = open;
  feeds.learn(network.now, source, {kTag, "two"});
  EXPECT_EQ(meaning_of(source, kTag)->name, "two");
  EXPECT_EQ(meaning_of(source, kTag)->feed, nullptr);
}

TEST_F(PeerFeedsTest, ASourcePublishesOnlyWhatItHasProvedSinceItCameUp) {
  EXPECT_TRUE(feeds.learn_from_key(source));
  EXPECT_FALSE(feeds.learn_from_key(source));
  feeds.learn(network.now, source, {kTag, "unproved"});
  EXPECT_TRUE(meaning_of(source, FeedTag::kSetsOwn)->is_published);
  EXPECT_FALSE(meaning_of(source, kTag)->is_published);
  EXPECT_FALSE(meaning_of(source_named("other"), FeedTag::kSetsOwn)->is_published);

  feeds.forget(source.id);
  EXPECT_FALSE(meaning_of(source, FeedTag::kSetsOwn)->is_published);
  EXPECT_TRUE(feeds.learn_from_key(source));
}

}  // namespace
}  // namespace lockstep
