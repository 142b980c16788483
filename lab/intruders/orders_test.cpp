// What a node tells the operator's commands of how far they have come, in virtual time.

#include "app/console/orders.h"

#include <gmock/gmock.h>

#include "lab/intruders/cluster.h"

namespace lockstep::test {
namespace {

using testing::HasSubstr;

class OrdersTest : public testing::Test {
 protected:
  OrdersTest() { network.run_for(8s); }

  Progress give(VirtualNode& node, const ControlRecord& record) {
    const NodeCommand order{.records = {record}};
    take_order(node.node, network.now, kTestDate, order);
    network.run_for(3s);
    return progress_of(node.node, network.now, order);
  }

  ControlRecord for_all_feeds(VirtualNode& node, Duration latency) {
    ControlRecord record{.kind = RecordKind::kLatency, .latency = latency};
    record.version =
        version_for_order(node.node, network.now, kTestDate - 2min, {.records = {record}});
    record.sign_as(test_authority());
    return record;
  }

  Cluster cluster{2};
  TestNetwork& network = cluster.network;
  VirtualNode& edge = *cluster.edges[0];
};

TEST_F(OrdersTest, AnOrderIsNotDoneWhileOnlyNodesThatAreCutOffHaveIt) {
  cluster.tamper = [&](const Datagram& datagram) {
    return datagram.from != cluster.source.address && datagram.to != cluster.source.address;
  };
  const ControlRecord revocation = ControlRecord::revocation(test_authority(), "thief", kTestDate);
  const Progress apart = give(cluster.north, revocation);
  EXPECT_LT(apart.peers_behind, apart.peers);
  EXPECT_FALSE(apart.has_reached_source);
  cluster.tamper = nullptr;
  EXPECT_TRUE(give(cluster.north, revocation).has_reached_source);
}

TEST_F(OrdersTest, AnEdgeWithNoFeedOpenDoesNotTakeARelaysWordForASources) {
  edge.node.set_feeds(network.now, {});
  cluster.tamper = [&](const Datagram& datagram) {
    return datagram.from != cluster.source.address && datagram.to != cluster.source.address;
  };
  EXPECT_FALSE(give(edge, ControlRecord::revocation(test_authority(), "thief", kTestDate))
                   .has_reached_source);
}

TEST_F(OrdersTest, RevokingTheOnlySourceNeedsNoWordFromIt) {
  EXPECT_TRUE(give(cluster.north, ControlRecord::revocation(test_authority(), "source", kTestDate))
                  .has_reached_source);
}

TEST_F(OrdersTest, AControlForAllFeedsIsObeyedWhateverTheDateWhereItIsGiven) {
  EXPECT_EQ(give(cluster.source, {.kind = RecordKind::kLatency, .latency = 2500ms}).hindrance, "");
  EXPECT_EQ(give(cluster.north, for_all_feeds(cluster.north, 800ms)).hindrance, "");
  EXPECT_EQ(edge.status().latency, 800ms);
}

TEST_F(OrdersTest, ALatencyThatTheEncoderLeavesNoRoomForDarkensNobodyAndIsNotDone) {
  cluster.restart(cluster.source, {}, {.encoder_delay = 600ms});
  network.run_for(8s);
  EXPECT_THROW(give(cluster.source, {.kind = RecordKind::kLatency, .latency = 500ms}),
               std::runtime_error);
  EXPECT_THAT(give(cluster.north, for_all_feeds(cluster.north, 500ms)).hindrance,
              HasSubstr("stays at 1200 ms"));
  give(cluster.source, {.kind = RecordKind::kLatency, .latency = 2500ms});
  EXPECT_THAT(give(cluster.north, for_all_feeds(cluster.north, 500ms)).hindrance,
              HasSubstr("stays at 2500 ms"));
  EXPECT_THAT(edge.control.listing(), HasSubstr("the latency is 2500 ms"));
  edge.played.clear();
  network.run_for(1s);
  EXPECT_GT(edge.played.size(), 50);
}

}  // namespace
}  // namespace lockstep::test
