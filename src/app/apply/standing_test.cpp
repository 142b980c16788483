#include "app/apply/standing.h"

#include <gtest/gtest.h>

#include "app/config/applied_plan.h"
#include "app/config/contested_ports.h"
#include "core/link/test_network.h"

namespace lockstep::test {
namespace {

TEST(Standing, ARevocationDoesNotCoverAHostThatAnUnknownPlanHasListedSince) {
  Admissions admitted;
  Rights running;
  running.planned_at = running.applied_at = kTestDate;
  EXPECT_FALSE(has_revoked_listed(admitted, running, "rome"));
  admitted.revoke(test_authority(), "rome", kTestDate + 1min);
  EXPECT_TRUE(has_revoked_listed(admitted, running, "rome"));
  running.applied_at = kTestDate + 2min;
  EXPECT_FALSE(has_revoked_listed(admitted, running, "rome"));
  std::swap(running.applied_at, running.planned_at);
  EXPECT_FALSE(has_revoked_listed(admitted, running, "rome"));
  admitted.rights = RightsFile::sign(running, test_authority(), running.planned_at);
  EXPECT_TRUE(has_revoked_listed(admitted, running, "rome")) << "its own plan, with a fast date";
}

TEST(Standing, AHostWithThePlansSettingsIsRefusedIfItLeavesAFileOut) {
  const Expectation expected({.hosts = {{.name = "oslo"}}}, {}, {},
                             test_credentials("desk", Role::kEdge), {});
  PlanReceipt receipt{.host = node_id("oslo"), .failure = "an earlier part was wrong"};
  EXPECT_NE(expected.judge(receipt).state, HostStanding::State::kRefused);
  receipt.failure = HostPart::kLeavesOut;
  EXPECT_EQ(expected.judge(receipt).state, HostStanding::State::kRefused);
  receipt.failure = std::string(kLeavesPairOut).append(kLikeAFile);
  EXPECT_EQ(expected.judge(receipt).state, HostStanding::State::kRefused);
  EXPECT_EQ(expected.judge(receipt).detail, kLeavesPairOut);
}

TEST(Standing, APlanGoesToARevokedServerOnlyIfNoOtherAnswers) {
  const std::vector<NodeId> servers{node_id("near"), node_id("far"), node_id("farthest")};
  DeskVisit::Receipts receipts;
  for (const NodeId server : servers) receipts[server] = {.host = server, .key_issued = kTestDate};
  std::map<NodeId, UtcTime> revoked;
  const auto chosen = [&] { return choose_server(revoked, servers, receipts).value().host; };
  EXPECT_EQ(chosen(), servers[0]);
  revoked[servers[0]] = kTestDate + 1min;
  EXPECT_EQ(chosen(), servers[1]);
  receipts[servers[0]].position.edition = 2;
  receipts[servers[2]].position.edition = 1;
  EXPECT_EQ(chosen(), servers[2]) << "although the revoked one has taken a later plan";
  receipts[servers[0]].key_issued += 2min;
  EXPECT_EQ(chosen(), servers[0]) << "with a new key";
  receipts = {{servers[0], {.host = servers[0], .key_issued = kTestDate}}};
  EXPECT_EQ(chosen(), servers[0]);
}

}  // namespace
}  // namespace lockstep::test
