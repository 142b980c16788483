#include "core/host/line_shares.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(LineShares, TheUplinkOfOneOfSeveralServersIsNotTakenForTheLine) {
  const std::vector<Claim> four(4, {.need_bps = 3e6});
  EXPECT_EQ(rate_to_share(Role::kEdge, four, [] { return 13e6; }), 13e6);
  EXPECT_EQ(rate_to_share(Role::kEdge, four, [] { return 4.4e6; }), std::nullopt);
  EXPECT_EQ(rate_to_share(Role::kRelay, four, [] { return 13e6; }), std::nullopt);
}

}  // namespace
}  // namespace lockstep
