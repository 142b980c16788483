#include "core/host/shares.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace lockstep {
namespace {

Claim claim(size_t rank, double mbps) { return {rank, mbps * 1e6}; }

TEST(Shares, OneFeedHasTheWholeLine) {
  const RateShare share = divide(100e6, std::vector{claim(0, 8)}).at(0);
  EXPECT_DOUBLE_EQ(share.bps, 100e6);
  EXPECT_DOUBLE_EQ(share.ceiling_bps, 100e6);
}

TEST(Shares, TheLesserFeedGivesWay) {
  const std::vector<RateShare> shares = divide(14e6, std::vector{claim(1, 10), claim(0, 10)});
  EXPECT_NEAR(shares[0].bps, 4e6, 1);
  EXPECT_NEAR(shares[1].bps, 10e6, 1);
  EXPECT_NEAR(shares[1].ceiling_bps, 14e6, 1e5);
}

TEST(Shares, AGreedyFeedTakesNothingThatAModestEqualNeeds) {
  const std::vector<RateShare> shares = divide(100e6, std::vector{claim(0, 5000), claim(0, 10)});
  EXPECT_NEAR(shares[1].bps, 10e6, 1);
  EXPECT_GE(shares[1].ceiling_bps, 49e6);
}

TEST(Shares, AnIdleFeedHasRoomToFillIn) {
  EXPECT_GT(divide(100e6, std::vector{claim(0, 0), claim(0, 12)}).at(0).bps, 20e6);
}

TEST(Shares, TheyAddUpToTheLine) {
  Random random(1);
  for (int round = 0; round < 200; ++round) {
    std::vector<Claim> claims(1 + random.below(64));
    for (Claim& one : claims)
      one = claim(random.below(3), random.chance(0.3) ? 0 : random.between(0, 50));
    const double line_bps = random.between(1e5, 3e9);
    double sum = 0;
    for (const RateShare& share : divide(line_bps, claims)) {
      EXPECT_GT(share.bps, 0);
      EXPECT_GE(share.ceiling_bps + 1, share.bps);
      sum += share.bps;
    }
    EXPECT_NEAR(sum, line_bps, 1);
  }
}

}  // namespace
}  // namespace lockstep
