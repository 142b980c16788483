// An edge's file may name any site and claim a trusted clock. The operator's signature decides.

#include <gmock/gmock.h>

#include "lab/intruders/cluster.h"

namespace lockstep::test {
namespace {

/// With the parameter false no site is listed, as when the nodes' files are written by hand.
class MembershipTest : public testing::TestWithParam<bool> {
 protected:
  VirtualNode& add_edge(const std::string& name, NodeSettings settings) {
    settings.join = {cluster.north.address, cluster.south.address};
    return cluster.add(name, Role::kEdge, std::move(settings));
  }
  void sign(Rights table) {
    cluster.network.run_for(1s);
    if (!GetParam()) table.sites.clear();
    if (table == Rights{}) return;
    table.grants = Rights::open_to_all().grants;
    table.is_complete = GetParam();
    cluster.state(table);
  }

  Cluster cluster{1};
};

INSTANTIATE_TEST_SUITE_P(Signed, MembershipTest, testing::Bool());

TEST_P(MembershipTest, AnEdgeCannotMakeAnotherSiteLookCovered) {
  sign({.sites = {{"oslo", {"oslo-1", "oslo-2"}}}});
  for (const char* name : {"oslo-1", "oslo-2", "liar-1"}) add_edge(name, {.site = "oslo"});
  const VirtualNode& liar = add_edge("liar-2", {.site = "edge-0"});
  cluster.network.run_for(8s);
  std::map<std::string, size_t> hosts;
  for (const SiteView& site : cluster.source.program.cluster(*cluster.source.node.feed()).sites) {
    hosts[site.name] = site.hosts.size();
  }
  EXPECT_EQ(hosts["oslo"], 2);
  EXPECT_EQ(hosts["edge-0"], 1);
  EXPECT_THAT(liar.log(), testing::HasSubstr("counts as a site by itself"));
}

TEST_P(MembershipTest, AnEdgeCannotPushATwinOffItsRelay) {
  cluster.tamper = [this](Datagram& datagram) {
    if (datagram.from == cluster.south.address) datagram.delay = 80ms;
    return true;
  };
  sign({.sites = {{"oslo", {"oslo-1", "oslo-2"}}}});
  const VirtualNode& liar = add_edge("liar", {.site = "oslo"});
  cluster.network.run_for(8s);
  ASSERT_EQ(liar.parent(), "north");
  const VirtualNode& twin = add_edge("oslo-1", {.site = "oslo"});
  cluster.network.run_for(8s);
  EXPECT_EQ(twin.parent(), "north");
  const VirtualNode& other_twin = add_edge("oslo-2", {.site = "oslo"});
  cluster.network.run_for(8s);
  EXPECT_EQ(other_twin.parent(), "south");
}

TEST_P(MembershipTest, AClaimedClockCannotMoveARegionThatHasNone) {
  sign({.trusted_clocks = {{"trusted", "region"}}});
  const VirtualNode& trusted = add_edge("trusted", {.region = "region", .trusted_clock = true});
  const VirtualNode& victim = add_edge("victim", {.region = "far"});
  VirtualNode& liar = add_edge("liar", {.region = "far", .trusted_clock = true});
  liar.date_error = 8ms;
  cluster.network.run_for(25s);
  const Duration skew = abs(victim.status().date.value() - trusted.status().date.value());
  EXPECT_LT(skew, 1ms);
  EXPECT_FALSE(liar.status().clock.using_trusted_clock);
  EXPECT_THAT(liar.log(), testing::HasSubstr("lockstep trust"));
  EXPECT_THAT(trusted.log(), testing::Not(testing::HasSubstr("lockstep trust")));
  EXPECT_TRUE(trusted.status().clock.using_trusted_clock);
}

TEST_P(MembershipTest, NorCanTwoWhereNothingIsSigned) {
  const VirtualNode& victim = add_edge("victim", {.region = "far"});
  add_edge("accomplice", {.region = "region", .trusted_clock = true});
  add_edge("liar", {.region = "far", .trusted_clock = true}).date_error = 8ms;
  cluster.network.run_for(25s);
  EXPECT_LT(abs(victim.status().date.value() - cluster.edges[0]->status().date.value()), 1ms);
}

}  // namespace
}  // namespace lockstep::test
