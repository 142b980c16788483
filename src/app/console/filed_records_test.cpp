#include "app/console/filed_records.h"

#include <gmock/gmock.h>

#include "core/control/test_member.h"

namespace lockstep::test {
namespace {

using testing::HasSubstr;

TEST(FiledRecords, AFileThatAStaleNodeAgreesWithUndoesNoWithdrawalAndTheNextFollowsFromIt) {
  TestNetwork network;
  Member source(network, "source", Role::kSource);
  Member relay(network, "relay");
  relay.dialling = {source.address};
  const auto after = [](const std::vector<ControlRecord>& previous,
                        std::vector<std::string> holders, Duration date) {
    return Rights{.grants = {{"cup", std::move(holders)}}}.sign_after(
        without_overruling(previous), test_authority(), kTestDate + date,
        Rights::Others::kMayBeOverruled);
  };
  const auto first = after({}, {"rome"}, 0s);
  const auto by_hand = after(first, {"rome", "paris"}, 1s);
  source.issue(by_hand.at(0));
  network.run_for(1s);
  network.loss = 1;
  source.issue(after(by_hand, {"paris"}, 2s).at(0));
  Config config;
  config.rights = after(first, {"rome", "paris"}, 3s);
  EXPECT_EQ(issue_filed_records(network.now, config, relay.control, relay), "");
  config.rights = after(config.rights, {"rome", "lima"}, 4s);
  EXPECT_EQ(issue_filed_records(network.now, config, relay.control, relay), "");
  network.loss = 0;
  network.run_for(10s);
  EXPECT_EQ(source.control.listing(), "the feed cup is granted to lima\n");
}

TEST(FiledRecords, AnOperatorsRevocationBringsBackNoRightThatTheyWithdrew) {
  TestNetwork network;
  Member source(network, "source", Role::kSource);
  Member relay(network, "relay");
  relay.dialling = {source.address};
  const Rights both{.grants = {{"cup", {"oslo", "rome"}}}};
  const Rights one{.grants = {{"cup", {"oslo"}}}};
  const Credentials anna = test_credentials("@anna", Role::kEdge);
  const auto first = both.sign_after({}, test_authority(), kTestDate);
  source.issue(one.sign_after(first, anna, kTestDate + 1s).at(0));
  network.run_for(1s);

  Config config;
  config.revocations = {ControlRecord::revocation(test_authority(), "@anna", kTestDate + 2s)};
  for (const Rights* planned : {&both, &one}) {
    config.rights = planned->sign_after(first, test_authority(), kTestDate + 2s,
                                        Rights::Others::kMayBeOverruled);
    const std::string refusals = issue_filed_records(network.now, config, source.control, source);
    network.run_for(1s);
    EXPECT_TRUE(allows(relay, "oslo") && !allows(relay, "rome"));
    EXPECT_EQ(relay.links.is_revoked(anna.certificate), planned == &one);
    EXPECT_EQ(testing::Value(refusals, HasSubstr("@anna is not revoked yet")), planned == &both);
  }
}

/// A relay is cut off, a right is withdrawn at the source, and a file that revokes an operator is
/// then read at the relay.
class OperatorLeavesBesideAStaleNode : public testing::Test {
 protected:
  void expect_withdrawal_holds(const Signer& before_cut, const Signer& withdrawer) {
    relay.dialling = {source.address};
    other.dialling = {source.address};
    const auto first = both.sign_after({}, test_authority(), kTestDate);
    const auto second = both.sign_after(first, before_cut, kTestDate + 1s);
    source.issue(second.at(0));
    network.run_for(1s);
    network.tamper = [&](const Datagram& datagram) {
      return datagram.from != relay.address && datagram.to != relay.address;
    };
    source.issue(one.sign_after(second, withdrawer, kTestDate + 2s).at(0));
    network.run_for(5s);
    config.revocations = {ControlRecord::revocation(test_authority(), "@anna", kTestDate + 3s)};
    config.rights =
        both.sign_after(first, test_authority(), kTestDate + 3s, Rights::Others::kMayBeOverruled);
    EXPECT_THAT(issue_filed_records(network.now, config, relay.control, relay),
                HasSubstr("@anna is not revoked yet"));
    network.tamper = {};
    network.run_for(10s);
    for (const Member* server : {&source, &relay}) {
      EXPECT_TRUE(allows(*server, "oslo") && !allows(*server, "rome"));
    }
  }

  TestNetwork network;
  Member source{network, "source", Role::kSource};
  Member relay{network, "relay"};
  Member other{network, "other"};
  const Rights both{.grants = {{"cup", {"oslo", "rome"}}}};
  const Rights one{.grants = {{"cup", {"oslo"}}}};
  const Credentials anna = test_credentials("@anna", Role::kEdge);
  Config config;
};

TEST_F(OperatorLeavesBesideAStaleNode, TheFileOverrulesNoTableThatItMissed) {
  expect_withdrawal_holds(anna, test_authority());
  EXPECT_TRUE(source.links.is_revoked(anna.certificate));
}

TEST_F(OperatorLeavesBesideAStaleNode, HerWithdrawalThatItMissedDoesNotFall) {
  expect_withdrawal_holds(test_authority(), anna);
}

}  // namespace
}  // namespace lockstep::test
