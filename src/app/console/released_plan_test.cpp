// The files in released-plan/ were made by the release at commit f0c82e3, and must never be made
// again. Their keys guard nothing. The plan was run, lima was taken out of it, and it was run
// again. Then the source was started and given a ban and a grant, and guests.rights was made by
// hand.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "app/keys/key_file.h"
#include "app/plan/rollout.h"
#include "core/control/rights_change.h"
#include "core/control/test_member.h"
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

  [[nodiscard]] static Control::Stored disk_of(const Config& config) {
    return {read_wrapped(config.state_dir / "controls", FileKind::kControls)};
  }

  lab::WorkFolder folder;
  TestNetwork network;
};

TEST_F(ReleasedPlan, StoredControlsAndRightsOpenWholeAndOutlastTheirOldFile) {
  const Config config = node("main");
  Member host(network, config.credentials, {}, disk_of(config));
  EXPECT_EQ(host.control.file(network.now, config.rights), "");
  const std::string listing = host.control.listing();
  EXPECT_THAT(listing, AllOf(HasSubstr("the keys of lima issued"), HasSubstr("south is banned"),
                             HasSubstr("the site oslo is oslo, oslo-b"),
                             HasSubstr("the clock of north is trusted"),
                             HasSubstr("final is granted to oslo until 2027-06-14 22:00:00 UTC"),
                             HasSubstr("clips is granted to europe, quito")));

  network.run_for(1s);
  const Position adopted = host.control.log()->position();
  host.restart(host.disk);
  EXPECT_EQ(host.control.log()->position(), adopted) << "nothing is adopted twice";
  EXPECT_EQ(host.control.listing(), listing);
}

TEST_F(ReleasedPlan, ARightsFileOfSeveralPagesOpensWhole) {
  const RightsFile file = load_rights(path("guests.rights"), node("main").credentials);
  EXPECT_GT(file.old_pages.size(), 2);
  const RightsIndex index(file.read().value().rights());
  for (int guest = 100; guest <= 400; ++guest) {
    EXPECT_EQ(index.allows(node_id(fmt::format("guest-{}", guest)), "clips", {}), guest < 400);
  }
}

TEST_F(ReleasedPlan, ThePlanRunsAgainWithTheSameKeysRevocationsAndRights) {
  const Config before = node("main");
  // The edge quito has no right in the plan, so its file also has its feeds sealed.
  std::map<std::string, Digest> settings;
  for (const char* host : {"main", "north", "oslo", "oslo-b"}) settings[host] = node(host).settings;
  EXPECT_EQ(run_plan(),
            "Reload (its file): oslo oslo-b quito\nReload (rights, its file): main north\n");
  for (const auto& [host, old_settings] : settings) {
    EXPECT_THAT(node(host).priority, testing::ElementsAre("final", "clips"));
    std::ifstream file(path("hosts") / host / "node.toml");
    std::string others;
    for (std::string line; std::getline(file, line);)
      others += line.starts_with("priority") ? "" : line + "\n";
    EXPECT_EQ(meaning_of(others), old_settings) << "only the feeds' order is new for " << host;
  }
  const Config after = node("main");
  EXPECT_EQ(after.credentials.certificate, before.credentials.certificate);
  EXPECT_EQ(after.revocations, before.revocations);
  EXPECT_EQ(
      describe_changes(before.rights.read().value().rights(), after.rights.read().value().rights()),
      "");
}

TEST_F(ReleasedPlan, OfItsOwnTablesTheLastOneSignedHoldsAsItDidThen) {
  const Config config = node("main");
  const auto& planned = config.rights;
  const auto last = load_rights(path("guests.rights"), config.credentials);
  const Rights wanted = last.read().value().rights();
  const auto next =
      RightsFile::sign(wanted, load_authority(path("cup.admitting-key")), {}, last.as_previous());
  for (const auto& file : {last, next}) {
    Member host(network, config.credentials, {}, disk_of(config));
    ASSERT_TRUE(host.allows("quito", "clips"));
    EXPECT_EQ(host.control.file(network.now, file), "");
    EXPECT_EQ(host.control.table()->listing(), wanted.listing());
    EXPECT_EQ(host.control.file(network.now, planned), "");
    EXPECT_EQ(host.control.table()->listing(), wanted.listing());
  }
}

TEST_F(ReleasedPlan, ANewTableFromThePlanDoesNotUndoTheGrantUnasked) {
  std::ignore = run_plan();
  const Config config = node("main");
  Member host(network, config.credentials, {}, disk_of(config));
  EXPECT_THAT(host.control.file(network.now, config.rights),
              HasSubstr("clips is withdrawn from quito"));
  EXPECT_TRUE(host.allows("quito", "clips"));
}

}  // namespace
}  // namespace lockstep::test
