#include "app/console/rights_commands.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <CLI/CLI.hpp>

#include "app/keys/key_file.h"
#include "core/control/rights.h"
#include "core/link/test_network.h"
#include "lab/deploy/work_folder.h"

namespace lockstep::test {
namespace {

class RightsCommands : public testing::Test {
 protected:
  RightsCommands() {
    save_authority(folder.path() / "key", test_authority());
    run("withdraw", "* *");
  }

  void run(const std::string& verb, const std::string& words) {
    CLI::App app;
    add_rights_commands(app);
    app.parse(fmt::format("{0} {1}/key {1}/rights {2}", verb, folder.path().string(), words));
  }
  auto refuses(const std::string& verb, const std::string& words, const std::string& reason) {
    EXPECT_THAT([&] { run(verb, words); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(reason)));
  }
  [[nodiscard]] bool may_have(const std::string& edge) const {
    return RightsIndex(load_rights(folder.path() / "rights").read().value().rights())
        .allows(node_id(edge), "final", kTestDate);
  }

  lab::WorkFolder folder;
};

TEST_F(RightsCommands, WithdrawingEveryFeedFailsWhileAnyWouldBeLeft) {
  run("grant", "studio rome");
  run("site", "italy rome");
  for (const std::string way : {"*", "italy"}) {
    run("grant", "final " + way);
    refuses("withdraw", "* rome", "rome would still have some feed");
    run("withdraw", "final " + way);
  }
  run("withdraw", "* rome");
}

TEST_F(RightsCommands, AGroupsRightThatHasEndedBlocksNoWithdrawal) {
  run("group", "europe rome");
  run("grant", "final europe --until 2020-01-01 --force");
  run("grant", "final rome");
  run("withdraw", "final rome");
  EXPECT_FALSE(may_have("rome"));
}

TEST_F(RightsCommands, AGrantWhoseStartCouldNotBeStoredIsRefused) {
  refuses("grant", "final rome --from 2098-01-01 --until 2099-01-01", "check the year");
}

TEST_F(RightsCommands, WithdrawingAMatchTakesNoFeedOfAnotherAtTheSameTime) {
  const Period evening{kTestDate, kTestDate + 2h};
  const Rights table{
      .matches = {{"a", {"one", "final"}, evening}, {"b", {"two", "final"}, evening}}};
  save_rights(folder.path() / "rights", RightsFile::sign(table, test_authority(), kTestDate));
  run("grant", "a oslo rome");
  run("grant", "b oslo");
  run("withdraw", "a oslo rome");
  EXPECT_TRUE(may_have("oslo"));
  EXPECT_FALSE(may_have("rome"));
}

TEST_F(RightsCommands, WithdrawingAFeedOfAMatchWithNoEndGivesNoOtherForGood) {
  const Rights table{.matches = {{"a", {"one", "final"}, {kTestDate}}}};
  save_rights(folder.path() / "rights", RightsFile::sign(table, test_authority(), kTestDate));
  run("grant", "a oslo");
  refuses("withdraw", "one oslo", "oslo keeps final for good");
  run("withdraw", "one,final oslo");
  EXPECT_FALSE(may_have("oslo"));
}

TEST_F(RightsCommands, ASitesOnlyHostMovesToAnotherOnlyByForce) {
  const Rights table{
      .hosts = {{"oslo", Role::kEdge, "", "oslo"}, {"rome", Role::kEdge, "", "rome"}}};
  save_rights(folder.path() / "rights", RightsFile::sign(table, test_authority(), kTestDate));
  run("grant", "final oslo");
  refuses("site", "oslo oslo rome", "rome is no longer a site of its own");
  EXPECT_FALSE(may_have("rome"));
  run("site", "oslo oslo rome --force");
  run("site", "oslo oslo rome");
  EXPECT_TRUE(may_have("rome"));
}

TEST_F(RightsCommands, AGroupsMembersHaveItsRightsForAsLongAsTheyAreInIt) {
  run("site", "oslo oslo-1 oslo-2");
  run("group", "nordic oslo bergen");
  run("grant", "clips,final nordic");
  EXPECT_TRUE(may_have("oslo-2") && may_have("bergen"));
  refuses("withdraw", "final bergen", "bergen would still have final");
  refuses("group", "europe nordic", "a group cannot be in a group");
  run("group", "nordic oslo --remove");
  EXPECT_FALSE(may_have("oslo-2"));
  EXPECT_TRUE(may_have("bergen"));
}

TEST_F(RightsCommands, AHostThatIsMovedLosesItsOldSitesFeeds) {
  run("site", "oslo oslo-1 spare");
  run("grant", "final oslo");
  refuses("site", "rome rome-1 spare", "spare is no longer a host of oslo");
  run("site", "rome rome-1 spare --force");
  EXPECT_TRUE(may_have("oslo-1"));
  EXPECT_FALSE(may_have("spare"));
}

}  // namespace
}  // namespace lockstep::test
