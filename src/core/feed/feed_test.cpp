#include "core/feed/feed.h"

#include <gmock/gmock.h>

#include <set>

#include "core/feed/test_feed.h"

namespace lockstep {
namespace {

using testing::ElementsAre;

class JoiningFeed : public testing::Test {
 protected:
  std::vector<Epoch> held_after(const std::vector<Epoch>& shown, Duration apart) {
    Feed feed(host.links, log);
    for (LocalTime now = network.now; const Epoch epoch : shown) {
      feed.offer(now, test::TestFeed(epoch).signed_epoch);
      now += apart;
    }
    std::vector<Epoch> held;
    for (const Stream& stream : feed.streams()) held.push_back(stream.epoch());
    return held;
  }

  test::TestNetwork network;
  test::LinkHost host{network, "edge", Role::kEdge};
  test::FrameLog log;
};

TEST_F(JoiningFeed, TakesTheEpochsThatAreStillPlayingInWhateverOrderTheyCome) {
  std::vector<Epoch> shown{7, 8, 9};
  do {
    EXPECT_THAT(held_after(shown, 100ms), ElementsAre(7, 8, 9)) << testing::PrintToString(shown);
  } while (std::ranges::next_permutation(shown).found);
}

TEST_F(JoiningFeed, TakesNoEarlierEpochOnceItHasJoined) {
  EXPECT_THAT(held_after({9, 7, 8}, 600ms), ElementsAre(7, 9));
}

TEST_F(JoiningFeed, OnlyAServerTakesABeaconOnTheWordOfItsSignersLink) {
  const test::TestFeed source(7);
  const NodeId signer = source.source.certificate.id();
  Feed feed(host.links, log);
  feed.open(network.now, source.signed_epoch);
  Signed<Beacon> altered = source.signed_epoch.beacon;
  altered.body.time += 100ms;
  altered.signature[0] ^= 1U;
  EXPECT_EQ(feed.offer(network.now, altered, signer), Feed::Verdict::kForged);
  log.own_role = Role::kRelay;
  EXPECT_EQ(feed.offer(network.now, altered, node_id("relay")), Feed::Verdict::kForged);
  EXPECT_EQ(feed.offer(network.now, altered), Feed::Verdict::kForged);
  EXPECT_EQ(feed.offer(network.now, altered, signer), Feed::Verdict::kFresher);
}

/// A relay with three frames of three symbols each, from the leader and as spares.
class SparesAtRelay : public JoiningFeed {
 protected:
  /// How many symbols of spares it drops. The sets are the symbols that have not come.
  Seq dropped(const std::vector<size_t>& leaders_sizes, const std::set<size_t>& leaders_lost,
              const std::set<size_t>& spares_lost) {
    Feed feed(host.links, log);
    feed.open(network.now, test::TestFeed(7).signed_epoch);
    fill(feed.streams().back(), leaders_sizes, leaders_lost);
    test::TestFeed follower(6);
    follower.signed_epoch.epoch_start.body.stands_in_for = 7;
    Stream& spares = feed.open_spares(follower.signed_epoch);
    fill(spares, whole, spares_lost);
    feed.expire(test::TestFeed::kStart);
    feed.drop_needless_spares(test::TestFeed::kStart);
    return spares.begin_seq() - kFirstCount;
  }

  void fill(Stream& stream, const std::vector<size_t>& sizes, const std::set<size_t>& lost) const {
    test::TestFeed frames(7);
    for (const size_t size : sizes) frames.add_frame(size);
    for (size_t index = 0; index < frames.symbols.size(); ++index) {
      if (!lost.contains(index))
        stream.add_symbol({network.now, NodeId{}}, kFirstCount + index, frames.symbols[index]);
    }
  }

  std::vector<size_t> whole{3000, 3000, 3000};
};

TEST_F(SparesAtRelay, GoAsFarAsTheLeadersFramesAreWhole) {
  EXPECT_EQ(dropped(whole, {}, {}), 9);
  EXPECT_EQ(dropped(whole, {}, {4}), 9);
  EXPECT_EQ(dropped(whole, {4}, {}), 3);
  EXPECT_EQ(dropped({3000, 3000}, {}, {}), 6);
}

TEST_F(SparesAtRelay, StayWhereTheLeadersInputMayHaveLostSomething) {
  EXPECT_EQ(dropped({3000, 500, 3000}, {}, {}), 3);
  EXPECT_EQ(dropped(whole, {}, {3, 4, 5}), 3);
}

}  // namespace
}  // namespace lockstep
