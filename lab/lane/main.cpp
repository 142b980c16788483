// Runs one test in real time, so that neither other tests nor the machine's host can fail it.

#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <fstream>
#include <optional>
#include <string>

#include "lab/lane/keepers.h"
#include "lab/lane/processors.h"
#include "lab/lane/stalls.h"

namespace lockstep::lab {
namespace {

constexpr const char* kUsage = R"(Usage: lane [OPTION...] COMMAND...

Runs the command in a network of its own, on a clock that stands still while one of its processors
is away, and ends whatever it leaves running. ctest or taskset chooses the processors.
Without root it shares the machine's network. Without real-time priority it is on the true clock.

  --limit=SECONDS  end it after so long on its clock (600)
  --true-clock     use the machine's own clock
  --stalls         take its processors away now and then, as a busy host does;
                   without real-time priority the test is then skipped
)";

constexpr int kMisused = 2;
constexpr int kSkipped = 77;
constexpr int kTimedOut = 124;
constexpr int kNotStarted = 127;
constexpr int kSignalled = 128;

struct Options {
  std::int64_t limit_s = 600;
  bool true_clock = false;
  bool stalls = false;
  char** command = nullptr;
};

std::optional<Options> parse(char** words) {
  Options options;
  for (; *words != nullptr && **words == '-'; ++words) {
    const std::string word = *words;
    if (word.starts_with("--limit=")) {
      options.limit_s = std::stoi(word.substr(word.find('=') + 1));
    } else if (word == "--true-clock") {
      options.true_clock = true;
    } else if (word == "--stalls") {
      options.stalls = true;
    } else {
      return std::nullopt;
    }
  }
  options.command = words;
  return *words == nullptr ? std::nullopt : std::optional(options);
}

/// ctest deals processors out as resources, and names each in a variable: "id:7,slots:1".
void keep_to_dealt_processors() {
  cpu_set_t dealt{};
  for (int group = 0;; ++group) {
    const std::string variable = "CTEST_RESOURCE_GROUP_" + std::to_string(group) + "_PROCESSORS";
    const char* value = std::getenv(variable.c_str());
    if (value == nullptr) break;
    CPU_SET(std::stoi(std::strchr(value, ':') + 1), &dealt);
  }
  if (CPU_COUNT(&dealt) > 0) sched_setaffinity(0, sizeof dealt, &dealt);
}

void enter_own_network() {
  if (unshare(CLONE_NEWNET) != 0) return;
  const int any = socket(AF_INET, SOCK_DGRAM, 0);
  ifreq loopback{.ifr_ifrn = {"lo"}};
  loopback.ifr_flags = IFF_UP;
  ioctl(any, SIOCSIFFLAGS, &loopback);
  close(any);
}

pid_t start(char** command, const sigset_t& usual_signals) {
  const pid_t child = fork();
  if (child < 0) throw std::system_error(errno, std::generic_category(), "cannot fork");
  if (child > 0) return child;
  // Without its keepers, it would wait for ever on a clock that has stopped.
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  sigprocmask(SIG_SETMASK, &usual_signals, nullptr);
  execvp(command[0], command);
  std::perror(command[0]);
  _exit(kNotStarted);
}

/// Returns its exit status. Orphans come to this process too, and are reaped meanwhile.
int await(pid_t child, const sigset_t& signals, const std::function<bool()>& is_overdue) {
  constexpr timespec kLookEvery{.tv_nsec = 100'000'000};
  while (!is_overdue()) {
    const int number = sigtimedwait(&signals, nullptr, &kLookEvery);
    if (number > 0 && number != SIGCHLD) return kSignalled + number;
    int status = 0;
    for (pid_t ended = 0; (ended = waitpid(-1, &status, WNOHANG | __WALL)) > 0;) {
      if (ended != child) continue;
      return WIFEXITED(status) ? WEXITSTATUS(status) : kSignalled + WTERMSIG(status);
    }
  }
  std::fputs("lane: the test has run out of time\n", stderr);
  return kTimedOut;
}

/// They would take time from the next test on these processors.
void end_descendants() {
  for (bool found = true; found;) {
    found = false;
    std::ifstream children("/proc/thread-self/children");
    for (pid_t child = 0; children >> child;) found = kill(child, SIGKILL) == 0 || found;
    // One of them may end only after another that has yet to come here.
    while (waitpid(-1, nullptr, WNOHANG | __WALL) > 0) {
    }
    if (found) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

bool only_lists_tests(char** command) {
  while (*command != nullptr && std::string_view(*command) != "--gtest_list_tests") ++command;
  return *command != nullptr;
}

int run(const Options& options) {
  // ctest asks a program for its tests with the same words that run them.
  if (only_lists_tests(options.command)) execvp(options.command[0], options.command);
  const bool has_priority = may_take_priority(options.stalls ? kStallPriority : kKeeperPriority);
  if (options.stalls && !has_priority) {
    std::puts("Skipped: this needs real-time priority.");
    return kSkipped;
  }
  sigset_t signals{};
  sigset_t usual_signals{};
  for (const int number : {SIGCHLD, SIGHUP, SIGINT, SIGTERM}) sigaddset(&signals, number);
  sigprocmask(SIG_BLOCK, &signals, &usual_signals);
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  keep_to_dealt_processors();
  enter_own_network();

  const auto host_now = [began = read_clock(CLOCK_MONOTONIC_RAW)] {
    return read_clock(CLOCK_MONOTONIC_RAW) - began;
  };
  std::optional<Keepers> keepers;
  if (has_priority && !options.true_clock) {
    const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe");
    keepers.emplace().bequeath(program.parent_path() / "steady-clock.so");
  }
  const pid_t child = start(options.command, usual_signals);
  const auto stalls = options.stalls ? stall_processors() : std::vector<std::jthread>();
  const int status = await(child, signals, [&] {
    return (keepers ? keepers->now() : host_now()) > options.limit_s * preload::kSecond;
  });
  end_descendants();

  if (keepers) {
    const auto steady = static_cast<double>(keepers->now());
    const auto host = static_cast<double>(host_now());
    std::fprintf(stderr, "lane: the clock stood still for %.2f of %.2f s\n",
                 (host - steady) / preload::kSecond, host / preload::kSecond);
  } else {
    std::fputs("lane: this was on the true clock\n", stderr);
  }
  return status;
}

}  // namespace
}  // namespace lockstep::lab

int main(int /*argc*/, char** argv) try {
  using namespace lockstep::lab;
  if (const std::optional<Options> options = parse(argv + 1)) return run(*options);
  std::fputs(kUsage, stderr);
  return kMisused;
} catch (const std::exception& error) {
  std::fprintf(stderr, "lane: %s\n", error.what());
  return lockstep::lab::kMisused;
}
