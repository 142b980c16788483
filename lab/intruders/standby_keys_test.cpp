#include <gtest/gtest.h>

#include "core/tree/routes.h"
#include "lab/intruders/cluster.h"

namespace lockstep::test {
namespace {

TEST(StandbyKeys, ANewLeaderHasEveryNodesKeysBeforeItLeads) {
  Cluster cluster(6);
  VirtualNode& second =
      cluster.add("second", Role::kSource, {.join = {cluster.north.address}}, {.standby = true});
  cluster.network.run_for(35s);
  ASSERT_GE(cluster.source.node.feed()->routes().keys_made_late(), 9U);
  cluster.source.frozen_until = kNever;
  cluster.network.run_for(8s);
  for (const NodeView& node : second.program.cluster(*second.node.feed()).nodes) {
    EXPECT_EQ(node.answers(), node.summary->name != "source") << node.summary->name;
  }
  EXPECT_EQ(second.status().state, NodeState::kLive);
  EXPECT_EQ(second.node.feed()->routes().keys_made_late(), 0U);
}

}  // namespace
}  // namespace lockstep::test
