#include "app/program/plan_follower.h"

#include <gmock/gmock.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "app/keys/key_file.h"
#include "app/program/node_commands.h"
#include "core/link/test_network.h"
#include "lab/deploy/work_folder.h"
#include "os/net/os_clock.h"

namespace lockstep::test {
namespace {

/// An edge that nobody answers.
class PlanFollowerTest : public testing::Test, Platform {
 protected:
  PlanFollowerTest() {
    save_credentials(folder.path() / "node.key", key_until(utc_now() - 1h));
    std::ofstream(file) << "key = 'node.key'\njoin = '192.0.2.1:7000'\n";
  }

  static Credentials key_until(UtcTime expires) {
    return test_authority().admit("oslo", Role::kEdge, seed_of("oslo"), expires - 24h, expires);
  }

  /// Whether a host that starts with `applied`, and then hears nothing, gives it up.
  bool goes_back(AppliedPlan applied) {
    const Config config = read_config(file);
    Host host({}, config.credentials, {}, *this, local_now());
    HelperThreads helpers;
    const LocalTime before = local_now();
    PlanFollower follower(applied, config, host, helpers, *this);
    const LocalTime after = local_now();
    for (LocalTime now = before; now < after + 30s; now += 1s) follower.tick(now);
    return follower.has_lost_set();
  }

  void check() const {
    CLI::App app;
    add_node_commands(app);
    app.parse("check " + file.string());
  }

  lab::WorkFolder folder;
  std::filesystem::path file = folder.path() / "node.toml";

 private:
  MutableBytes add_datagram(LineIndex /*line*/, const Address& /*to*/, size_t size) override {
    return unsent_.emplace_back(size);
  }
  void report(Event /*event*/) override {}
  FrameOutput& output_for(const std::string& /*feed*/) override {
    throw std::logic_error("it has no feed");
  }

  std::vector<Bytes> unsent_;
};

TEST_F(PlanFollowerTest, ACutUndoesOnlyAPartThatMayHaveCausedIt) {
  EXPECT_FALSE(goes_back({.fallback = HostPart{}}));
  EXPECT_TRUE(goes_back({.fallback = HostPart{}, .may_cut_off = true}));
}

TEST_F(PlanFollowerTest, OnlyAChangeOfMeaningInTheOwnFileSetsAnAppliedPlanAside) {
  AppliedPlan applied = AppliedPlan::load(read_config(file));
  applied.version = kTestDate;
  applied.take({.settings = "join = '192.0.2.2:7000'\n"});
  const auto after = [&](const std::string& text) {
    std::ofstream(file) << text;
    return PlanFollower::read(file, applied, std::nullopt).applied;
  };
  for (const char* same :
       {"allow_paths = ['a']\n\nkey = 'node.key'\njoin = '192.0.2.1:7000'\n",
        "join=\"192.0.2.1:7000\" # north\r\n allow_paths=[\r\n'a',\r\n]\r\nkey='node.key'"}) {
    EXPECT_EQ(after(same).part.settings, applied.part.settings);
  }
  const AppliedPlan edited = after("key = 'node.key'\njoin = '192.0.2.3:7000'\n");
  EXPECT_EQ(edited.part.settings, std::nullopt);
  EXPECT_TRUE(edited.is_just_set_aside);
}

TEST_F(PlanFollowerTest, CheckRefusesAnExpiredKeyAndARenewalOutlastsTheStateFolder) {
  EXPECT_THAT([&] { check(); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("expired at")));
  AppliedPlan applied = AppliedPlan::load(read_config(file));
  applied.take({.certificate = key_until(utc_now() + 20h).certificate});
  applied.go_back("the part's settings were wrong");
  std::ignore = PlanFollower::read(file, applied, std::nullopt);
  EXPECT_NO_THROW(check());
}

}  // namespace
}  // namespace lockstep::test
