// The only source is revoked, and a host of another name takes its place.

#include <gtest/gtest.h>

#include "lab/intruders/cluster.h"

namespace lockstep::test {
namespace {

TEST(ReplacedSource, TheNewOneGoesOnAboveTheOldOnesNumbers) {
  Cluster cluster(2);
  cluster.network.run_for(12s);
  cluster.source.frozen_until = kNever;
  VirtualNode& second = cluster.add("second", Role::kSource, {.join = {cluster.north.address}});
  second.control.issue(cluster.network.now,
                       ControlRecord::revocation(test_authority(), "source", kTestDate));
  cluster.network.run_for(10s);
  for (VirtualNode* node : cluster.edges) {
    EXPECT_EQ(node->status().state, NodeState::kLive) << node->log();
    EXPECT_TRUE(std::ranges::is_sorted(node->played, {}, &VirtualNode::Played::number));
  }
}

}  // namespace
}  // namespace lockstep::test
