// The files in released-plan/ were made by the release at commit f0c82e3, and must never be made
// again. Their keys guard nothing. The plan was run, lima was taken out of it, and it was run
// again. Then the source was started and given a ban and a grant, and guests.rights was made by
// hand.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "app/console/filed_records.h"
#include "app/keys/key_file.h"
#include "app/plan/rights_change.h"
#include "app/plan/rollout.h"
#include "core/link/test_network.h"
#include "lab/deploy/work_folder.h"

namespace lockstep::test {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;

class ReleasedPlan : public testing::Test {
 protected:
  ReleasedPlan() {
    fs::copy(LOCKSTEP_SOURCE_DIR "/src/app/console/released-plan", folder.path(),
             fs::copy_options::recursive);
    // Git does not keep a file's rights.
    for (const auto& entry : fs::recursive_directory_iterator(folder.path())) {
      fs::permissions(entry, fs::perms::owner_all);
    }
  }
  [[nodiscard]] fs::path path(const std::string& file) const { return folder.path() / file; }
  [[nodiscard]] Config node(const std::string& host) const {
    return read_config(path("hosts") / host / "node.toml");
  }
  /// A day after the release last did, so that no key is due for renewal.
  [[nodiscard]] std::string run_plan() const {
    Document document(path("cup.toml"));
    return roll_out(read_plan(document),
                    {path("cup.admitting-key"),
                     [&](const std::string& host) { return path("hosts") / host / "node"; }},
                    node("oslo").credentials.certificate.issued + 24h, Writing::kFiles)
        .text();
  }

  lab::WorkFolder folder;
  TestNetwork network;
};

TEST_F(ReleasedPlan, StoredControlsAndRightsOpenWholeAndAreSavedAsTheyWere) {
  const Config config = node("main");
  LinkHost host(network, config.credentials);
  Control control(host.links, host, [] {});
  const Bytes stored = read_wrapped(config.state_dir / "controls", FileKind::kControls);
  control.restore(network.now, stored);
  EXPECT_EQ(issue_filed_records(network.now, config, control, host), "");
  EXPECT_THAT(
      control.listing(),
      AllOf(HasSubstr("the keys of lima issued"), HasSubstr("south is banned"),
            HasSubstr("the site oslo is oslo, oslo-b"), HasSubstr("the clock of north is trusted"),
            HasSubstr("final is granted to oslo until 2027-06-14 22:00:00 UTC"),
            HasSubstr("clips is granted to europe, quito")));

  Control restarted(host.links, host, [] {});
  issue_filed_records(network.now, config, restarted, host);
  restarted.restore(network.now, stored);
  EXPECT_EQ(restarted.take_unsaved(), stored);
}

TEST_F(ReleasedPlan, ARightsFileOfSeveralPagesOpensWhole) {
  const auto pages = load_rights(path("guests.rights"), node("main").credentials);
  EXPECT_GT(pages.size(), 2);
  const RightsIndex index(Rights::from_pages(pages).value());
  for (int guest = 100; guest <= 400; ++guest) {
    EXPECT_EQ(index.allows(node_id(fmt::format("guest-{}", guest)), "clips", {}), guest < 400);
  }
}

TEST_F(ReleasedPlan, ThePlanRunsAgainWithTheSameKeysRevocationsAndRights) {
  const Config before = node("main");
  EXPECT_EQ(run_plan(), "Reload (rights): main north\n") << "only the list of hosts is new";
  const Config after = node("main");
  EXPECT_EQ(after.credentials.certificate, before.credentials.certificate);
  EXPECT_EQ(after.revocations, before.revocations);
  EXPECT_EQ(describe_changes(Rights::from_pages(before.rights).value(),
                             Rights::from_pages(after.rights).value()),
            "");
}

TEST_F(ReleasedPlan, OfItsOwnTablesTheLastOneSignedHoldsAsItDidThen) {
  Config config = node("main");
  const auto planned = config.rights;
  const auto last = load_rights(path("guests.rights"), config.credentials);
  const Rights wanted = Rights::from_pages(last).value();
  const auto next =
      wanted.sign_after(last, load_authority(path("cup.admitting-key")), last[0].version);
  for (const auto& file : {last, next}) {
    LinkHost host(network, config.credentials);
    Control control(host.links, host, [] {});
    control.restore(network.now, read_wrapped(config.state_dir / "controls", FileKind::kControls));
    ASSERT_TRUE(control.rights().allows(node_id("quito"), "clips", {}));
    config.rights = file;
    EXPECT_EQ(issue_filed_records(network.now, config, control, host), "");
    EXPECT_EQ(control.table()->listing(), wanted.listing());
  }
  EXPECT_EQ(FiledRights::of(last, planned).kind, FiledRights::Kind::kNothingNew);
}

TEST_F(ReleasedPlan, ANewTableFromThePlanDoesNotUndoTheGrantUnasked) {
  std::ignore = run_plan();
  const Config config = node("main");
  LinkHost host(network, config.credentials);
  Control control(host.links, host, [] {});
  control.restore(network.now, read_wrapped(config.state_dir / "controls", FileKind::kControls));
  EXPECT_THAT(issue_filed_records(network.now, config, control, host),
              HasSubstr("clips is withdrawn from quito"));
  EXPECT_TRUE(control.rights().allows(node_id("quito"), "clips", {}));
}

}  // namespace
}  // namespace lockstep::test
