// Each control on a running cluster, in virtual time.

#include <gmock/gmock.h>

#include "lab/intruders/cluster.h"

namespace lockstep::test {
namespace {

class ControlsTest : public ::testing::Test {
 protected:
  ControlsTest() {
    network.one_way = 80ms;
    network.loss = 0.05;
    network.run_for(12s);
    for (const VirtualNode* node : cluster.edges) {
      EXPECT_FALSE(node->played.empty());
      missed_while_starting[node] = node->status().frames_missed;
    }
  }

  std::uint64_t missed(const VirtualNode* node) {
    return node->status().frames_missed - missed_while_starting[node];
  }

  void expect_no_frame_lost() {
    network.run_for(3s);
    EXPECT_TRUE(cluster.output_is_genuine());
    for (const VirtualNode* node : cluster.edges) {
      EXPECT_EQ(missed(node), 0) << node->log();
      EXPECT_EQ(node->status().stalls, 0);
    }
  }

  void revoke(VirtualNode& node) {
    cluster.order(ControlRecord::revocation(test_authority(), node.certificate().name, kTestDate));
  }

  /// So many that a node with an empty disk takes seconds to learn the records after them.
  void revoke_strangers() {
    for (int i = 0; i < 600; ++i) {
      cluster.order(ControlRecord::revocation(test_authority(), std::to_string(i), kTestDate));
    }
    network.run_for(15s);
  }

  std::map<const VirtualNode*, std::uint64_t> missed_while_starting;
  Cluster cluster{4};
  TestNetwork& network = cluster.network;
  VirtualNode& edge = *cluster.edges[0];
};

TEST_F(ControlsTest, PinMovesAnEdge) {
  for (const char* relay : {"north", "south", "north"}) {
    cluster.order({.kind = RecordKind::kPin, .subject = "edge-0", .argument = relay});
    network.run_for(5s);
    EXPECT_EQ(edge.parent(), relay);
  }
  expect_no_frame_lost();
}

TEST_F(ControlsTest, APinOutranksWhatAFailoverTaught) {
  VirtualNode& abroad =
      cluster.add("abroad", Role::kEdge, {.region = "abroad", .join = {cluster.north.address}});
  network.run_for(10s);
  const std::string first = abroad.parent();
  const Address failing = (first == "north" ? cluster.north : cluster.south).address;
  cluster.tamper = [&](Datagram& datagram) { return datagram.from != failing; };
  network.run_for(2s);
  cluster.tamper = nullptr;
  const std::string second = abroad.parent();
  ASSERT_NE(second, first);

  network.run_for(10s);
  for (const std::string& relay : {first, second}) {
    cluster.order({.kind = RecordKind::kPin, .subject = "abroad", .argument = relay});
    network.run_for(5s);
    EXPECT_EQ(abroad.parent(), relay) << abroad.log();
  }
}

TEST_F(ControlsTest, BanEmptiesARelayButNeverStrandsAnEdge) {
  const std::string banned = edge.parent();
  cluster.order({.kind = RecordKind::kBan, .subject = banned});
  network.run_for(5s);
  for (const VirtualNode* node : cluster.edges) EXPECT_NE(node->parent(), banned);
  cluster.order({.kind = RecordKind::kBan, .subject = edge.parent()});
  expect_no_frame_lost();
}

TEST_F(ControlsTest, LatencyChangesAtOneFrameEverywhere) {
  const auto first_at = [](const VirtualNode* node, Duration latency) {
    const auto found = std::ranges::find(node->played, latency, &VirtualNode::Played::latency);
    return found == node->played.end() ? 0 : found->number;
  };
  cluster.order({.kind = RecordKind::kLatency, .latency = 2s});
  network.run_for(2s);
  expect_no_frame_lost();
  cluster.order({.kind = RecordKind::kLatency, .latency = 1500ms});
  network.run_for(5s);
  for (const VirtualNode* node : cluster.edges) {
    for (const Duration latency : {2000ms, 1500ms}) {
      EXPECT_NE(first_at(node, latency), 0);
      EXPECT_EQ(first_at(node, latency), first_at(&edge, latency));
    }
    // Half a second of frames is skipped, and logged.
    EXPECT_NEAR(missed(node), 30, 1);
  }
}

TEST_F(ControlsTest, ATroubleThatACommandHasEndedGoesAtOnce) {
  for (const RecordKind kind : {RecordKind::kSlateOn, RecordKind::kOffAir}) {
    const std::vector<std::string> before = cluster.source.status().troubles;
    cluster.order({.kind = kind});
    network.run_for(4s);
    EXPECT_NE(cluster.source.status().troubles, before);
    cluster.order({.kind = kind, .in_force = false});
    network.run_for(1500ms);
    EXPECT_EQ(cluster.source.status().troubles, before);
  }
}

TEST_F(ControlsTest, OffAirQuietsTheAlarmsAndLeavesTheFeedAlone) {
  cluster.order({.kind = RecordKind::kOffAir});
  expect_no_frame_lost();
  EXPECT_THAT(cluster.source.status().troubles,
              testing::Contains(testing::HasSubstr("off-air is in force")));
  edge.events.clear();
  cluster.source.encoding = false;
  network.run_for(5s);
  EXPECT_EQ(edge.status().state, NodeState::kOffAir);
  for (const Event& event : edge.events) EXPECT_EQ(event.severity, Severity::kInfo) << edge.log();
  cluster.order({.kind = RecordKind::kOffAir, .in_force = false});
  network.run_for(3s);
  EXPECT_EQ(edge.status().state, NodeState::kNoInput);
}

TEST_F(ControlsTest, AForgottenOffAirEndsOnceTheEncoderIsBack) {
  cluster.order({.kind = RecordKind::kOffAir});
  for (const NodeState without_input : {NodeState::kOffAir, NodeState::kNoInput}) {
    cluster.source.encoding = true;
    network.run_for(35s);
    cluster.source.encoding = false;
    network.run_for(5s);
    EXPECT_EQ(edge.status().state, without_input);
  }
}

TEST_F(ControlsTest, AForgottenOffAirEndsThoughTheEncoderWasBackBeforeTheSource) {
  cluster.order({.kind = RecordKind::kOffAir});
  network.run_for(2s);
  cluster.restart(cluster.source, {.join = {cluster.north.address}});
  network.run_for(40s);
  cluster.source.encoding = false;
  network.run_for(5s);
  EXPECT_EQ(edge.status().state, NodeState::kNoInput);
}

TEST_F(ControlsTest, APlannedHostIsExpectedBackIfItMayHaveANewerKeyThanWasRevoked) {
  const auto standing_of = [this](const std::string& name) {
    const ClusterSnapshot view = cluster.source.program.cluster(*cluster.source.node.feed());
    return std::ranges::find(view.nodes, name,
                             [](const NodeView& one) { return one.summary->name; })
        ->standing;
  };
  const auto plan_at = [this](UtcTime date) {
    Rights plan = Rights::open_to_all();
    plan.feeds = {"cup"};
    for (const char* name : {"edge-0", "never-heard"})
      plan.hosts.push_back({name, Role::kEdge, "region", name, {"cup"}});
    plan.planned_at = date;
    cluster.state(plan);
    network.run_for(15s);
  };
  for (const char* name : {"edge-0", "never-heard"})
    cluster.order(ControlRecord::revocation(test_authority(), name, kTestDate + 2s));
  plan_at(kTestDate + 1s);
  EXPECT_EQ(standing_of("edge-0"), Standing::kRevoked);
  EXPECT_EQ(standing_of("never-heard"), Standing::kAbsent);
  plan_at(kTestDate + 2s);
  EXPECT_EQ(standing_of("edge-0"), Standing::kSilent);
}

TEST_F(ControlsTest, EveryKeyIsReplacedAndTheOldOnesRevokedWithoutAGap) {
  for (VirtualNode& node : cluster.nodes) {
    const Certificate old = node.certificate();
    node.node.replace_credentials(network.now,
                                  test_credentials(old.name, old.role, kTestDate + 1s));
  }
  network.run_for(5s);
  for (VirtualNode& node : cluster.nodes) revoke(node);
  network.run_for(30s);
  expect_no_frame_lost();
  for (const VirtualNode* node : cluster.edges) EXPECT_FALSE(node->status().clock.holdover);

  VirtualNode& newcomer = cluster.add("newcomer", Role::kEdge, {.join = {cluster.north.address}});
  network.run_for(5s);
  EXPECT_FALSE(newcomer.played.empty());
}

TEST_F(ControlsTest, ASourceThatIsRenewedWithItsOldSecretOutlastsItsOldCertificate) {
  const SecretSeed secret = cluster.source.node.links().credentials().secret;
  cluster.source.node.replace_credentials(
      network.now, test_authority().admit("source", Role::kSource, secret, kTestDate + 1s,
                                          kTestDate + (24h * 365)));
  network.run_for(5s);
  revoke(cluster.source);
  network.run_for(10s);
  expect_no_frame_lost();
}

TEST_F(ControlsTest, ARevokedEdgeGoesDark) {
  revoke(edge);
  network.run_for(2500ms);
  const size_t played = edge.played.size();
  cluster.edges.erase(cluster.edges.begin());
  expect_no_frame_lost();
  EXPECT_EQ(edge.played.size(), played);
}

TEST_F(ControlsTest, ARelayWithAnEmptyDiskFeedsNoRevokedEdge) {
  revoke_strangers();
  revoke(edge);
  network.run_for(3s);
  const size_t played = edge.played.size();
  cluster.restart(cluster.north, {.join = {cluster.source.address}});
  network.run_for(15s);
  EXPECT_EQ(edge.played.size(), played);
  EXPECT_EQ(cluster.north.status().state, NodeState::kLive);
}

TEST_F(ControlsTest, ARelayThatWasCutOffWithAnEdgeLearnsOfItsRevocationBeforeItFeedsIt) {
  const auto is_inside = [this](const Address& address) {
    return address == cluster.north.address || address == edge.address;
  };
  cluster.tamper = [&](Datagram& datagram) {
    return is_inside(datagram.from) == is_inside(datagram.to);
  };
  revoke_strangers();
  revoke(edge);
  network.run_for(3s);
  const size_t played = edge.played.size();
  cluster.tamper = nullptr;
  network.run_for(15s);
  EXPECT_EQ(edge.played.size(), played);
  EXPECT_EQ(cluster.north.status().state, NodeState::kLive);
}

TEST_F(ControlsTest, ASourceWithAnEmptyDiskSendsNoFrameAtItsOldLatency) {
  revoke_strangers();
  cluster.order({.kind = RecordKind::kLatency, .latency = 2s});
  network.run_for(5s);
  edge.played.clear();
  cluster.restart(cluster.source, {});
  network.run_for(15s);
  EXPECT_EQ(edge.status().state, NodeState::kLive);
  EXPECT_EQ(std::ranges::count(edge.played, 2s, &VirtualNode::Played::latency), edge.played.size());
}

TEST_F(ControlsTest, ARelayIsFedOnlyOnceItHasEveryRevocation) {
  cluster.order(ControlRecord::revocation(test_authority(), "stranger", kTestDate));
  VirtualNode& west = cluster.add("west", Role::kRelay, {.join = {cluster.source.address}});
  cluster.tamper = [&](Datagram& datagram) {
    const auto is_other = [&](const VirtualNode& node) {
      return &node != &cluster.source && node.address == datagram.from;
    };
    return datagram.to != west.address || std::ranges::none_of(cluster.nodes, is_other);
  };
  constexpr std::uint8_t kRecord = 0x53;
  Tap& tap = cluster.tap(cluster.source, west);
  tap.as_upper.rewrite = [](Bytes& message) {
    if (message[0] == kRecord) message.clear();
  };
  network.run_for(23s);
  EXPECT_EQ(west.parent(), "");
  tap.as_upper.rewrite = nullptr;
  network.run_for(5s);
  EXPECT_EQ(west.parent(), "source");
}

TEST_F(ControlsTest, ASourceThatKnowsItIsRevokedFeedsNoNewcomer) {
  cluster.north.control.issue(network.now,
                              ControlRecord::revocation(test_authority(), "source", kTestDate));
  network.run_for(1s);
  VirtualNode& newcomer = cluster.add("newcomer", Role::kEdge, {.join = {cluster.source.address}});
  // It learns nothing, since no record reaches it.
  cluster.tamper = [&](Datagram& datagram) {
    return datagram.from != newcomer.address || datagram.to == cluster.source.address;
  };
  cluster.tap(cluster.source, newcomer).as_upper.rewrite = [](Bytes& message) {
    if (channel_of(message[0]) == Channel::kControl) message.clear();
  };
  network.run_for(10s);
  EXPECT_TRUE(newcomer.played.empty());
}

TEST_F(ControlsTest, RevokingTheLeadingSourceHandsTheFeedToTheOther) {
  // It has its own encoder, so its takeover would pause for 10 s if no delay were stated.
  VirtualNode& second = cluster.add("second", Role::kSource, {.join = {cluster.north.address}},
                                    {.standby = true, .is_delay_stated = true});
  network.run_for(8s);
  second.control.issue(network.now,
                       ControlRecord::revocation(test_authority(), "source", kTestDate));
  network.run_for(5s);
  for (VirtualNode* node : cluster.edges) {
    EXPECT_EQ(node->status().state, NodeState::kLive) << node->log();
    EXPECT_EQ(node->node.feed()->router().leader()->name, "second");
  }
}

TEST_F(ControlsTest, RevokingARelayCostsItsEdgesNoFrame) {
  revoke(edge.parent() == "north" ? cluster.north : cluster.south);
  network.run_for(3s);
  expect_no_frame_lost();
}

}  // namespace
}  // namespace lockstep::test
