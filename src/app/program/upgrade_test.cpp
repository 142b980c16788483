// The program and the files around it. Those in released-files/ were made or accepted by the
// release at commit f25bca8, and must never be made again. Their keys guard nothing, and last until
// 2037.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>

#include "lab/deploy/work_folder.h"
#include "lab/real/child_process.h"
#include "os/net/socket_address.h"
#include "os/net/test_helpers.h"
#include "os/net/udp_socket.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;

class UpgradeTest : public testing::Test {
 protected:
  UpgradeTest() {
    fs::copy(LOCKSTEP_SOURCE_DIR "/src/app/program/released-files", folder.path(),
             fs::copy_options::recursive);
    // Git does not keep a file's rights.
    EXPECT_EQ(start("chmod -R go= .").wait(), 0);
  }

  [[nodiscard]] lab::ChildProcess start(const std::string& script) const {
    return lab::ChildProcess(
        {.words = {"sh", "-c",
                   fmt::format("cd '{}'; PATH='" LOCKSTEP_BINARY_DIR "':$PATH; {}",
                               folder.path().string(), script)}});
  }
  [[nodiscard]] std::string text_of(const std::string& file) const {
    return text_in(folder.path() / file);
  }
  [[nodiscard]] std::string output_of(const std::string& script) const {
    start("(" + script + ") >said 2>&1").wait();
    return text_of("said");
  }
  /// The released node files name fixed ports, so a node that runs gets a file of its own.
  [[nodiscard]] lab::ChildProcess run(const std::string& name, const std::string& more) const {
    std::ofstream(folder.path() / (name + ".toml"))
        << fmt::format("key = '{}.key'\nlisten = '127.0.0.1:0'\nstatus.listen = 0\n{}", name, more);
    fs::permissions(folder.path() / (name + ".toml"), fs::perms::others_read,
                    fs::perm_options::add);
    return start(fmt::format("echo $$ >{0}.pid; exec lockstep run {0}.toml 2>{0}.log", name));
  }
  /// The node's address, once it has started.
  [[nodiscard]] std::string address_of(const std::string& name) const {
    constexpr std::string_view kField = R"("listen": ")";
    std::string log;
    EXPECT_TRUE(eventually([&] { return (log = text_of(name + ".log")).find(kField) != log.npos; }))
        << log;
    const size_t at = log.find(kField) + kField.size();
    return log.substr(at, log.find('"', at) - at);
  }
  void expect_controls_at(const std::string& name) const {
    // An edge is not told of another edge's pin.
    const std::string pin = name == "lima" ? "" : "oslo is pinned to north";
    const auto all = AllOf(HasSubstr("the keys of rome issued up to 2027-01-05"), HasSubstr(pin),
                           HasSubstr("south is banned"), HasSubstr("the latency is 1500 ms"),
                           HasSubstr("off air"));
    std::string said;
    eventually([&] {
      return testing::Value(said = output_of("lockstep controls " + name + ".toml"), all);
    });
    EXPECT_THAT(said, all);
  }
  [[nodiscard]] bool is_readable_by_all(const std::string& file) const {
    return (fs::status(folder.path() / file).permissions() & fs::perms::others_read) !=
           fs::perms::none;
  }

  lab::WorkFolder folder;
  const std::string input =
      "input = 'udp://" + UdpSocket(Address::v4(INADDR_LOOPBACK, 0)).address().to_string() + "'\n";
};

TEST_F(UpgradeTest, ReleasedKeysAndNodeFilesOpen) {
  for (const std::string name : {"main", "north", "oslo"}) {
    EXPECT_THAT(output_of("lockstep check " + name + ".toml"),
                AllOf(HasSubstr("is valid"), HasSubstr(name), HasSubstr("cup")));
  }
  EXPECT_THAT(output_of("lockstep keys show cup.admitting-key oslo.key rome.revocation"),
              AllOf(HasSubstr("admitting key 4ff5f1f32190b52a"), HasSubstr("edge oslo"),
                    HasSubstr("the keys of rome issued up to 2027-01-05")));
}

TEST_F(UpgradeTest, ReleasedControlsReachNodesWithOldKeysAndNew) {
  const lab::ChildProcess source = run("main", input);
  const lab::ChildProcess relay = run("north", "join = '" + address_of("main") + "'");
  EXPECT_THAT(output_of("lockstep keys admit cup.admitting-key edge lima"), HasSubstr("Wrote"));
  const lab::ChildProcess edge = run("lima", "join = '" + address_of("north") + "'");
  for (const char* name : {"main", "north", "lima"}) expect_controls_at(name);
}

TEST_F(UpgradeTest, AReleasedRevocationCanBeHandedIn) {
  fs::remove_all(folder.path() / "main.state");
  const lab::ChildProcess source = run("main", input);
  std::ignore = address_of("main");
  EXPECT_THAT(
      output_of(
          "lockstep revoke main.toml rome.revocation >/dev/null; lockstep controls main.toml"),
      HasSubstr("the keys of rome issued up to 2027-01-05"));
}

TEST_F(UpgradeTest, ANodeFileWithASecretIsClosedToOtherUsers) {
  const lab::ChildProcess source = run("main", input);
  const lab::ChildProcess edge =
      run("oslo", "join = '" + address_of("main") +
                      "'\nviewers = { listen = '127.0.0.1:0', tokens = ['only-for-this-test'] }");
  std::ignore = address_of("oslo");
  EXPECT_TRUE(is_readable_by_all("main.toml"));
  EXPECT_FALSE(is_readable_by_all("oslo.toml"));
  EXPECT_THAT(text_of("oslo.log"), HasSubstr("file_made_private"));
}

TEST_F(UpgradeTest, WithoutRealtimeNoThreadHasRealTimePriority) {
  const lab::ChildProcess source = run("main", input + "realtime = false");
  expect_controls_at("main");
  size_t threads = 0;
  for (const auto& task :
       fs::directory_iterator(fmt::format("/proc/{}/task", std::stoi(text_of("main.pid"))))) {
    EXPECT_NE(sched_getscheduler(std::stoi(task.path().filename())) & ~SCHED_RESET_ON_FORK,
              SCHED_FIFO);
    ++threads;
  }
  EXPECT_GT(threads, 2);
}

}  // namespace
}  // namespace lockstep
