// The old program's side of an upgrade. This test program stands in for the new one, and for the
// old one when that is started again.

#include "app/upgrade/handover.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "app/upgrade/takeover.h"
#include "lab/deploy/work_folder.h"
#include "os/net/test_helpers.h"
#include "os/net/udp_socket.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

/// If the test's folder has this file, the next program removes it and fails.
constexpr std::string_view kFull = "full";

/// It writes what happens to it in a file that bears its process's number.
[[noreturn]] void stand_in() {
  sigset_t signals{};
  sigemptyset(&signals);
  sigaddset(&signals, SIGHUP);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // The test's folder is given in place of a node's file.
  std::string folder;
  std::ifstream words("/proc/self/cmdline");
  for (std::string word; std::getline(words, word, '\0');) folder = word;
  if (fs::remove(fs::path(folder) / kFull)) _exit(1);
  std::ofstream diary(fs::path(folder) / std::to_string(getpid()));
  Takeover takeover;
  const Bytes state = takeover.await_turn("next");
  takeover.note_working();
  diary << std::unitbuf << "got " << text_of(state) << ";";
  for (const pid_t test = getppid(); getppid() == test;) {
    if (const auto entries = takeover.take_last_entries()) diary << text_of(*entries) << ";";
    const timespec moment{.tv_nsec = 2'000'000};
    const int number = sigtimedwait(&signals, nullptr, &moment);
    if (number == SIGHUP) diary << "reloaded;";
    if (number == SIGTERM) break;
  }
  _exit(0);
}

[[gnu::constructor]] void stand_in_if_started_to() {
  const std::ios_base::Init streams;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): there is no other thread yet.
  if (std::getenv(kUpgradeVariable) != nullptr) stand_in();
}

class HandingOver : public testing::Test, EventSink {
 protected:
  ~HandingOver() override {
    for (const pid_t id : successors()) {
      if (waitpid(id, nullptr, WNOHANG) == 0 && kill(id, SIGKILL) == 0) waitpid(id, nullptr, 0);
    }
  }

  [[nodiscard]] std::vector<pid_t> successors() const {
    std::vector<pid_t> all;
    for (const auto& file : fs::directory_iterator(folder.path()))
      all.push_back(std::stoi(file.path().filename()));
    return all;
  }
  [[nodiscard]] bool notes(pid_t id, std::string_view text) const {
    return eventually([&] {
      return text_in(folder.path() / std::to_string(id)).find(text) != std::string::npos;
    });
  }

  pid_t get_ready() {
    handover.begin("/proc/self/exe", 0s,
                   [this](bool /*succeeded*/, std::string_view text) { answer = text; });
    EXPECT_TRUE(eventually([&] { return handover.ready_at() != kNever; }));
    return successors().at(0);
  }
  pid_t leave_network() {
    const pid_t next = get_ready();
    EXPECT_TRUE(handover.commit());
    handover.go({'s', 't', 'a', 't', 'e'});
    EXPECT_TRUE(notes(next, "got state;"));
    handover.note_played_out({'e', 'n', 't', 'r', 'i', 'e', 's'});
    return next;
  }
  bool finish(std::optional<int> signal = {}) {
    return handover.finish([&] { return std::exchange(signal, std::nullopt); });
  }
  /// The new program gets that signal once it has said that it works.
  void expect_to_go_back_after(int signal) {
    const pid_t next = leave_network();
    kill(next, signal);
    EXPECT_TRUE(finish());
    EXPECT_THAT(answer, testing::HasSubstr("the old version plays on"));
    std::vector<pid_t> others = successors();
    std::erase(others, next);
    EXPECT_TRUE(notes(others.at(0), "entries;"));
  }

  lab::WorkFolder folder;
  std::string answer;
  Handover handover{folder.path(), *this};

 private:
  void report(Event /*event*/) override {}
};

TEST_F(HandingOver, PassesOnAReloadThatComesMeanwhile) {
  const pid_t next = leave_network();
  EXPECT_TRUE(finish(SIGHUP));
  EXPECT_THAT(answer, testing::HasSubstr("has taken over"));
  EXPECT_TRUE(notes(next, "reloaded;"));
  EXPECT_TRUE(notes(next, "entries;"));
}

TEST_F(HandingOver, PassesOnAStop) {
  leave_network();
  EXPECT_TRUE(finish(SIGTERM));
  EXPECT_THAT(answer, testing::HasSubstr("the node has been stopped"));
  EXPECT_EQ(successors().size(), 1);
}

TEST_F(HandingOver, GoesBackIfTheNewProgramHangs) { expect_to_go_back_after(SIGSTOP); }

TEST_F(HandingOver, GoesBackIfTheNewProgramDies) { expect_to_go_back_after(SIGKILL); }

TEST_F(HandingOver, GoesBackOnceItHasEndedIfTheHostHasNoRoomForTwoNodes) {
  const pid_t next = leave_network();
  std::ofstream(folder.path() / kFull) << std::flush;
  kill(next, SIGKILL);
  ASSERT_TRUE(eventually([&] { return !exists(folder.path() / kFull); }));
  EXPECT_TRUE(finish());
  EXPECT_THAT(answer, testing::HasSubstr("the old version plays on"));
}

TEST_F(HandingOver, LetsGoOfThePortsForANodeThatStartsAgain) {
  auto port = std::make_unique<UdpSocket>(Address::v4(INADDR_LOOPBACK, 0), false, 0, "port");
  const Address address = port->address();
  get_ready();
  port.reset();
  handover.withdraw();
  EXPECT_THAT(answer, testing::HasSubstr("nothing was changed"));
  EXPECT_NO_THROW(UdpSocket{address});
}

}  // namespace
}  // namespace lockstep
