#include "core/control/part_query.h"

#include <gmock/gmock.h>

#include "core/base/codec.h"
#include "core/control/test_member.h"

namespace lockstep::test {
namespace {

class PartQueryTest : public ::testing::Test {
 protected:
  void hand_in_part() {
    const Certificate host = test_credentials("edge", Role::kEdge).certificate;
    for (const ControlRecord& page :
         seal_part(Bytes(3000), host, seed_of("part"), test_authority(), kTestDate)) {
      source.issue(page);
    }
  }
  void hand_in_table(const std::string& planned = "edge") {
    const Rights table{.hosts = {{.name = planned}}, .applied_at = kTestDate};
    source.issue(table.sign(test_authority(), kTestDate).at(0));
  }

  /// Starts the edge with an empty disk, and runs until it may play.
  Duration start_edge() {
    edge.emplace(network, "edge", Role::kEdge);
    edge->dialling = {relay.address};
    const LocalTime start = network.now;
    for (; network.now < start + 60s; network.run_for(10ms)) {
      const std::optional<SealedPart> part = edge->control.own_part();
      PartQuery& query = edge->control.desk().part_query();
      if (!query.may_lack_part(network.now, part ? part->version : UtcTime{})) break;
    }
    return network.now - start;
  }
  void run_servers_for(Duration span) {
    relay.dialling = {source.address};
    network.run_for(span);
  }

  TestNetwork network;
  Member source{network, "source", Role::kSource};
  Member relay{network, "relay"};
  std::optional<Member> edge;
};

TEST_F(PartQueryTest, AnEdgeWaitsUntilItsPartHasCome) {
  hand_in_part();
  hand_in_table();
  run_servers_for(1s);
  network.loss = 0.1;
  for (int start = 0; start < 100; ++start, network.run_for(1s)) {
    EXPECT_LT(start_edge(), 2s);
    EXPECT_TRUE(edge->control.own_part()) << start;
  }
}

TEST_F(PartQueryTest, NotWithoutAPlanOrForOneThatWasCutShort) {
  run_servers_for(1s);
  EXPECT_LT(start_edge(), 500ms);
  hand_in_part();
  run_servers_for(20s);
  EXPECT_LT(start_edge(), 500ms);
  EXPECT_FALSE(edge->control.own_part());
}

TEST_F(PartQueryTest, OnlyAServerThatHasRunForAWhileCanSayThatAPartIsLost) {
  hand_in_table();
  run_servers_for(1s);
  EXPECT_THAT(start_edge(), testing::AllOf(testing::Gt(8s), testing::Lt(10s)));
  EXPECT_LT(start_edge(), 500ms);
}

TEST_F(PartQueryTest, AnEdgeThatThePlanDoesNotNameWaitsForNoPart) {
  hand_in_table("other");
  run_servers_for(1s);
  EXPECT_LT(start_edge(), 500ms);
}

TEST_F(PartQueryTest, AnEdgeWhoseOldTableDoesNotNameItWaitsForALaterPlan) {
  const Rights old{.hosts = {{.name = "other"}}, .applied_at = kTestDate - 1h};
  hand_in_table();
  run_servers_for(1s);
  edge.emplace(network, "edge", Role::kEdge);
  edge->issue(old.sign(test_authority(), old.applied_at).at(0));
  edge->dialling = {relay.address};
  for (int step = 0; step < 500; ++step, network.run_for(10ms))
    ASSERT_TRUE(edge->control.desk().part_query().may_lack_part(network.now, {}));
}

TEST_F(PartQueryTest, AServerThatDoesNotKnowTheQuestionIsNotWaitedForForGood) {
  LinkHost old(network, "old");
  Member asker(network, "edge", Role::kEdge);
  asker.dialling = {old.address};
  const auto may_lack_after = [&](Duration span, bool is_heard) {
    bool may_lack = true;
    for (const LocalTime end = network.now + span; network.now < end; network.run_for(10ms)) {
      if (is_heard)
        old.links.send(network.now, node_id("edge"), encode_message(DeskMessage::kReceipt));
      may_lack = asker.control.desk().part_query().may_lack_part(network.now, {});
    }
    return may_lack;
  };
  EXPECT_TRUE(may_lack_after(3s, false));
  EXPECT_FALSE(may_lack_after(2s, true));
}

}  // namespace
}  // namespace lockstep::test
