#include <gtest/gtest.h>

#include "core/control/rights.h"

namespace lockstep {
namespace {

TEST(PlacedHosts, AHostIsOfTheSiteWhoseRightsItHas) {
  const Rights table{.sites = {{"eu", {"oslo-1", "spare", "rome-1", "lima"}},
                               {"oslo", {"oslo-1"}},
                               {"rome", {"spare"}}},
                     .hosts = {{"oslo-1", Role::kEdge, "eu", "oslo"},
                               {"spare", Role::kEdge, "eu", "oslo"},
                               {"rome-1", Role::kEdge, "eu", "rome"},
                               {"lima", Role::kEdge, "eu", "lima"}}};
  std::vector<std::string> sites;
  std::ranges::transform(table.placed_hosts(), std::back_inserter(sites), &Rights::Host::site);
  EXPECT_EQ(sites, (std::vector<std::string>{"oslo", "rome", "rome-1", "lima"}));
}

}  // namespace
}  // namespace lockstep
