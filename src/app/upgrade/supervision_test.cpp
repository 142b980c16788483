#include "app/upgrade/supervision.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>

#include "lab/deploy/work_folder.h"

namespace lockstep {
namespace {

using testing::HasSubstr;

class Supervision : public testing::Test {
 protected:
  struct Process {
    int id = 0;
    int parent = 0;
    int session = 1;
    int started = 500;
    std::vector<std::string> variables;
    std::string group = "0::/";
  };

  /// Of the last.
  static std::string verdict(const std::vector<Process>& all) {
    const lab::WorkFolder proc;
    for (const auto& [id, parent, session, started, variables, group] : all) {
      const std::filesystem::path folder = proc.path() / std::to_string(id);
      std::filesystem::create_directory(folder);
      std::ofstream(folder / "stat")
          << fmt::format("{0} (a) b) S {1} {0} {2} 0 -1 4 9 0 0 0 1 1 0 0 20 0 1 0 {3} 99 9", id,
                         parent, session, started);
      std::ofstream(folder / "cgroup") << group;
      std::ofstream environment(folder / "environ");
      for (const std::string& variable : variables) environment << variable << '\0';
    }
    return std::string(why_no_process_outlives(all.back().id, proc.path()));
  }
};

TEST_F(Supervision, AContainerEndsWithANodeThatItsInitOrAWrapperRuns) {
  EXPECT_THAT(verdict({{1}, {7, 1}}), HasSubstr("container"));
  EXPECT_THAT(verdict({{1}, {7, 1, 7}}), HasSubstr("container"));
  EXPECT_THAT(verdict({{1}, {7, 1}, {9, 7, 1, 9000}}), HasSubstr("container"));
  EXPECT_THAT(verdict({{.id = 1, .group = "0::/../pause"}, {7, 0, 7}}), HasSubstr("container"));
}

TEST_F(Supervision, ButNotWithOneThatWasStartedInItLater) {
  EXPECT_EQ(verdict({{1}, {6, 1}, {7, 1}}), "");
  EXPECT_EQ(verdict({{1}, {7, 1, 5, 9000}}), "");
  EXPECT_EQ(verdict({{1}, {7, 0, 7, 9000}}), "");
  EXPECT_EQ(verdict({{1}, {.id = 7, .parent = 1, .variables{"LOCKSTEP_UPGRADE_FD=9"}}}), "");
}

TEST_F(Supervision, AUnitMustHearOfTheNewProcess) {
  const auto with = [](const std::vector<std::string>& variables) {
    return verdict({{1}, {6, 1}, {.id = 7, .parent = 1, .variables = variables}});
  };
  EXPECT_THAT(with({"A=b", "SYSTEMD_EXEC_PID=7"}), HasSubstr("NotifyAccess"));
  EXPECT_EQ(with({"SYSTEMD_EXEC_PID=7", "NOTIFY_SOCKET=/run/systemd/notify"}), "");
  EXPECT_EQ(with({"SYSTEMD_EXEC_PID=6"}), "");
}

TEST_F(Supervision, AUnitDoesNotHearANodeThatItsScriptStarted) {
  const std::vector<std::string> unit{"SYSTEMD_EXEC_PID=6", "NOTIFY_SOCKET=/run/systemd/notify"};
  const Process script{.id = 6, .parent = 1, .session = 6};
  const Process node{.id = 7, .parent = 6, .session = 6, .variables = unit};
  EXPECT_THAT(verdict({{1}, {5, 1}, script, node}), HasSubstr("exec"));
  EXPECT_THAT(verdict({{1}, {5, 1}, script, {8, 6, 6}, node}), HasSubstr("exec"));
  // A terminal that is itself a unit starts a session for each shell.
  const Process typed{.id = 7, .parent = 8, .session = 8, .variables = unit};
  EXPECT_EQ(verdict({{1}, {5, 1}, script, {9, 6, 9}, {8, 6, 8}, typed}), "");
}

}  // namespace
}  // namespace lockstep
