// A copy of a node's folder is started by mistake. Nothing can tell which host is the real one, so
// neither may darken the other.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/base/host_name.h"
#include "lab/intruders/cluster.h"

namespace lockstep::test {
namespace {

using testing::Contains;
using testing::HasSubstr;

class Copies : public testing::TestWithParam<std::uint64_t> {
 protected:
  Copies() {
    network.loss = 0.05;
    network.one_way = (5 + network.random.below(100)) * 1ms;
    network.run_for(8s);
  }

  /// Its own disk and address, and the key that it was issued.
  VirtualNode& start(const std::string& name, Role role) {
    return cluster.add(name, role, joining);
  }
  void restart(VirtualNode& node, const std::string& name, Role role) {
    const Address address = node.address;
    std::destroy_at(&node);
    std::construct_at(&node, network, address, test_credentials(name, role), joining);
  }

  /// Runs for 10 s, and counts those that played all through it.
  size_t count_playing(const std::vector<VirtualNode*>& edges) {
    for (VirtualNode* edge : edges) edge->played.clear();
    network.run_for(10s);
    return std::ranges::count_if(edges, [](const VirtualNode* edge) {
      const auto& played = edge->played;
      return played.size() > 290 && played.back().number - played.front().number < played.size();
    });
  }

  static auto names_both(const VirtualNode& one, const VirtualNode& other) {
    return Contains(testing::AllOf(HasSubstr(one.address.to_string()), HasSubstr("have one key"),
                                   HasSubstr(other.address.to_string())));
  }

  Cluster cluster{2, GetParam()};
  TestNetwork& network = cluster.network;
  const NodeSettings joining{.region = "region",
                             .join = {cluster.north.address, cluster.south.address}};
};

TEST_P(Copies, AnEdgeAndItsCopyBothPlayWhicheverRestarts) {
  VirtualNode& real = *cluster.edges.front();
  VirtualNode& copy = start("edge-0", Role::kEdge);
  EXPECT_EQ(count_playing({&real}), 1) << real.log();
  for (VirtualNode* restarting : {&real, &real, &copy, &real}) {
    EXPECT_EQ(count_playing({&real, &copy}), 2) << real.log() << copy.log();
    EXPECT_THAT(real.status().troubles, names_both(real, copy));
    EXPECT_THAT(copy.status().troubles, names_both(real, copy));
    EXPECT_EQ(real.status().site, copy.status().site);
    restart(*restarting, "edge-0", Role::kEdge);
    EXPECT_EQ(count_playing({restarting == &real ? &copy : &real}), 1) << real.log() << copy.log();
  }
  copy.frozen_until = kNever;
  network.run_for(25s);
  EXPECT_FALSE(real.status().duplicate);
}

TEST_P(Copies, ASourcesCopyWithoutAnEncoderDarkensNobody) {
  VirtualNode& real = cluster.source;
  // It comes first, so it has the key's own name.
  real.frozen_until = kNever;
  VirtualNode& copy = start("source", Role::kSource);
  copy.encoding = false;
  network.run_for(5s);
  for (VirtualNode* restarting : {&real, &real, &copy, &real}) {
    restart(*restarting, "source", Role::kSource);
    copy.encoding = false;
    network.run_for(restarting == &real ? 8s : 0s);
    EXPECT_EQ(count_playing(cluster.edges), 2) << real.log() << copy.log();
    EXPECT_THAT(real.status().troubles, names_both(real, copy));
  }
}

TEST_P(Copies, ARelaysCopyCostsNoFrame) {
  VirtualNode& copy = cluster.add("north", Role::kRelay, {.join = {cluster.source.address}});
  EXPECT_EQ(count_playing(cluster.edges), 2);
  EXPECT_THAT(copy.status().troubles, names_both(cluster.north, copy));
}

TEST_P(Copies, ARelayTakesItsNameBackOnceTheOtherHostHasGone) {
  VirtualNode& moved =
      cluster.add("north", Role::kRelay, {.region = "region", .join = {cluster.source.address}});
  network.run_for(25s);
  ASSERT_EQ(moved.status().name, "north~2");
  cluster.north.frozen_until = kNever;
  if (GetParam() % 2 == 0) cluster.south.frozen_until = kNever;
  network.run_for(18s);
  ASSERT_EQ(moved.status().name, "north~2");
  EXPECT_EQ(count_playing(cluster.edges), 2);
  EXPECT_EQ(moved.status().name, "north");
}

TEST_P(Copies, OneKeyFeedsAFewHostsAndItsRevocationEndsThemAll) {
  std::vector<VirtualNode*> hosts{cluster.edges.front()};
  while (hosts.size() < 7) {
    hosts.push_back(&start("edge-0", Role::kEdge));
    network.run_for(4s);
  }
  network.run_for(20s);
  EXPECT_EQ(count_playing(hosts), kHostMarks.size());
  EXPECT_EQ(std::ranges::count_if(hosts, [](const auto* host) { return !host->played.empty(); }),
            kHostMarks.size());

  cluster.order(ControlRecord::revocation(test_authority(), "edge-0", kTestDate));
  network.run_for(5s);
  count_playing(hosts);
  for (const VirtualNode* host : hosts) EXPECT_TRUE(host->played.empty());
}

TEST_P(Copies, RestartsAloneRenameNobody) {
  VirtualNode& edge = *cluster.edges.front();
  for (int restarts = 0; restarts < 30; ++restarts) {
    restart(edge, "edge-0", Role::kEdge);
    network.run_for(network.random.below(1500) * 1ms);
    ASSERT_EQ(edge.status().name, "edge-0");
    ASSERT_FALSE(edge.status().duplicate);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Copies, testing::Range<std::uint64_t>(1, 6));

}  // namespace
}  // namespace lockstep::test
