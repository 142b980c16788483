// What a node tells the operator's commands of how far they have come, in virtual time.

#include <gmock/gmock.h>

#include "app/console/advice.h"
#include "core/control/test_operator.h"
#include "lab/intruders/cluster.h"

namespace lockstep::test {
namespace {

using testing::HasSubstr;

class OrdersTest : public testing::Test {
 protected:
  OrdersTest() { network.run_for(8s); }

  bool is_done(VirtualNode& node, const ControlRecord& record) {
    const DeskRequest order{
        .kind = record.is_control() ? DeskRequest::Kind::kControl : DeskRequest::Kind::kRevoke,
        .records = {record}};
    advice_on(node.node, order);
    std::optional<Outcome> outcome;
    node.control.serve(network.now, order,
                       [&](LocalTime, const DeskAnswer& answer) { outcome = answer.outcome; });
    network.run_until([&] { return outcome.has_value(); }, 1min);
    return outcome.value().kind == Outcome::Kind::kDone;
  }

  /// Returns why it is not obeyed.
  std::string set_for_all_feeds(VirtualNode& node, Duration latency) {
    const ControlRecord record{.kind = RecordKind::kLatency, .latency = latency};
    const auto command = Command::give(network.now, node.control, for_all_feeds(record));
    network.run_for(3s);
    EXPECT_TRUE(command->is_done());
    return disobedience_to(node.node, network.now, {.records = {record}});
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
  EXPECT_FALSE(is_done(cluster.north, revocation));
  cluster.tamper = nullptr;
  EXPECT_TRUE(is_done(cluster.north, revocation));
}

TEST_F(OrdersTest, AnEdgeWithNoFeedOpenDoesNotTakeARelaysWordForASources) {
  edge.node.set_feeds(network.now, {});
  cluster.tamper = [&](const Datagram& datagram) {
    return datagram.from != cluster.source.address && datagram.to != cluster.source.address;
  };
  EXPECT_FALSE(is_done(edge, ControlRecord::revocation(test_authority(), "thief", kTestDate)));
}

TEST_F(OrdersTest, RevokingTheOnlySourceNeedsNoWordFromIt) {
  EXPECT_TRUE(
      is_done(cluster.north, ControlRecord::revocation(test_authority(), "source", kTestDate)));
}

TEST_F(OrdersTest, AControlForAllFeedsReplacesTheSourcesOwn) {
  EXPECT_TRUE(is_done(cluster.source, {.kind = RecordKind::kLatency, .latency = 2500ms}));
  EXPECT_EQ(set_for_all_feeds(cluster.north, 800ms), "");
  EXPECT_EQ(edge.status().latency, 800ms);
}

TEST_F(OrdersTest, ALatencyThatTheEncoderLeavesNoRoomForDarkensNobodyAndIsNotDone) {
  cluster.restart(cluster.source, {}, {.encoder_delay = 600ms});
  network.run_for(8s);
  EXPECT_THROW(is_done(cluster.source, {.kind = RecordKind::kLatency, .latency = 500ms}),
               std::runtime_error);
  EXPECT_THAT(set_for_all_feeds(cluster.north, 500ms), HasSubstr("stays at 1200 ms"));
  is_done(cluster.source, {.kind = RecordKind::kLatency, .latency = 2500ms});
  network.run_for(1s);
  EXPECT_THAT(set_for_all_feeds(cluster.north, 500ms), HasSubstr("stays at 2500 ms"));
  EXPECT_THAT(edge.control.listing(), HasSubstr("the latency is 2500 ms"));
  edge.played.clear();
  network.run_for(1s);
  EXPECT_GT(edge.played.size(), 50);
}

}  // namespace
}  // namespace lockstep::test
