#include "app/console/filed_records.h"

#include <gmock/gmock.h>

#include "core/control/test_member.h"

namespace lockstep::test {
namespace {

using testing::HasSubstr;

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
    const std::string refusals = issue_filed_records(config, source.control, source);
    network.run_for(1s);
    EXPECT_TRUE(allows(relay, "oslo") && !allows(relay, "rome"));
    EXPECT_EQ(relay.links.is_revoked(anna.certificate), planned == &one);
    EXPECT_EQ(testing::Value(refusals, HasSubstr("@anna is not revoked yet")), planned == &both);
  }
}

}  // namespace
}  // namespace lockstep::test
