#include "core/host/downlinks.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace lockstep {
namespace {

class DownlinksTest : public testing::Test {
 protected:
  void add_feeds(std::initializer_list<double> all_mbps) {
    for (const double mbps : all_mbps)
      order.push_back(&takers.emplace_back(Downlinks::Taker{{mbps * 1e6, 1, 1, 1}}));
  }
  /// A sign for each feed: whether it runs or gives way.
  std::string share(std::optional<double> stated_bps = {}) {
    downlinks.share(now += 20ms, order, std::array{LineSettings{.downlink_bps = stated_bps}}, {});
    std::string signs;
    for (const Downlinks::Taker& taker : takers) signs += taker.ration.gives_way ? '-' : '+';
    return signs;
  }
  [[nodiscard]] double bps_of(size_t feed) const {
    return takers[feed].ration.lines[0].bps.value_or(HUGE_VAL);
  }

  LocalTime now{};
  Downlinks downlinks{1};
  std::deque<Downlinks::Taker> takers;
  std::vector<Downlinks::Taker*> order;
};

TEST_F(DownlinksTest, TheFeedsThatFitShareAllOfTheLineAndNoMore) {
  add_feeds({6, 3, 8, 1});
  EXPECT_EQ(share(14e6), "++-+");
  EXPECT_NEAR(bps_of(0) + bps_of(1) + bps_of(3), 13.8e6, 0.2e6);
  EXPECT_NEAR(bps_of(0) / bps_of(1), 2, 0.05);
  EXPECT_EQ(share(26e6), "++++");
}

TEST_F(DownlinksTest, TheSharesAddUpToTheBudgetInAnyMix) {
  Random random(1);
  for (int mix = 0; mix < 200; ++mix) {
    order.clear();
    takers.clear();
    add_feeds({random.between(0.3, 60)});
    for (auto count = random.below(64); count > 0; --count)
      add_feeds({random.chance(0.2) ? 0 : random.between(0.3, 60)});
    const double line_bps = random.between(1e6, 1e9);
    const std::string signs = share(line_bps);
    double sum = 0;
    for (size_t feed = 0; feed < takers.size(); ++feed)
      sum += signs[feed] == '+' && takers[feed].appetite.feed_bps > 0 ? bps_of(feed) : 0;
    EXPECT_NEAR(sum + downlinks.meters()[0].other_bps(), 0.99 * line_bps, 1);
  }
}

TEST_F(DownlinksTest, ARateThatAFeedCouldReturnToGetsOnlyTheRoomThatIsSpare) {
  add_feeds({3, 3});
  takers[0].appetite.return_bps = 6e6;
  EXPECT_EQ(share(9e6), "++");
  EXPECT_NEAR(bps_of(0) / bps_of(1), 1, 0.05);
  EXPECT_EQ(share(100e6), "++");
  EXPECT_GT(bps_of(0) / bps_of(1), 2.5);
}

TEST_F(DownlinksTest, AFeedWithNoInputTakesNothingButHasRoomToStart) {
  add_feeds({0, 8});
  EXPECT_EQ(share(100e6), "++");
  EXPECT_GT(bps_of(0), 40e6);
  EXPECT_GT(bps_of(1), 98e6);
}

TEST_F(DownlinksTest, TheFirstFeedThatFlowsNeverGivesWay) {
  add_feeds({0, 6, 1});
  EXPECT_EQ(share(3e6), "++-");
}

TEST_F(DownlinksTest, AFeedThatOnlyJustFitsGoesWhenAnotherHasToCatchUpAndDoesNotHurryBack) {
  add_feeds({4, 4, 4, 4});
  EXPECT_EQ(share(20.5e6), "++++");
  takers[0].appetite.is_pressed = true;
  EXPECT_EQ(share(20.5e6), "+++-");
  takers[0].appetite.is_pressed = false;
  EXPECT_EQ(share(20.5e6), "+++-");
  now += 5s;
  EXPECT_EQ(share(20.5e6), "++++");
}

TEST_F(DownlinksTest, TheUplinkOfOneOfSeveralServersIsNotTakenForTheLine) {
  add_feeds({2.2, 2.2, 2.2, 2.2});
  LineMeter& meter = downlinks.meters()[0];
  for (int turn = 0; turn < 100; ++turn) {
    // Each server's packets are 2.3 ms apart, which is 4.4 Mbps.
    for (int packet = 0; packet < 20; ++packet) {
      const LocalTime at = now + (packet * 575us);
      meter.add_datagram(at, 1250);
      meter.add_packet(at, {static_cast<NodeId>(packet % 4)},
                       {.wire_bytes = 1250, .sent = 1, .pair_gap = 2300us});
    }
    ASSERT_EQ(share(), "++++");
    ASSERT_GT(bps_of(3), 2.9e6);
  }
  EXPECT_EQ(bps_of(3), HUGE_VAL);
}

}  // namespace
}  // namespace lockstep
