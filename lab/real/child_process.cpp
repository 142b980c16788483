#include "lab/real/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <sstream>

#include "os/net/file_descriptor.h"
#include "os/net/os_clock.h"

namespace lockstep::lab {
namespace {

std::vector<char*> pointers_to(const std::vector<std::string>& texts) {
  std::vector<char*> pointers;
  pointers.reserve(texts.size());
  for (const std::string& text : texts) pointers.push_back(const_cast<char*>(text.c_str()));
  return pointers;
}

std::vector<char*> environment_with(const std::vector<std::string>& additions) {
  std::vector<char*> environment = pointers_to(additions);
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const auto replaces = [name = text.substr(0, text.find('=') + 1)](const std::string& addition) {
      return addition.starts_with(name);
    };
    if (std::ranges::none_of(additions, replaces)) environment.push_back(*entry);
  }
  environment.push_back(nullptr);
  return environment;
}

/// Runs in the child of vfork(), which shares our memory: system calls only. fork() would stall
/// the emulator's threads while it copied page tables, and posix_spawn() has no death signal.
[[gnu::no_sanitize_address]] pid_t spawn(char* const* words, char* const* environment,
                                         const std::array<int, 3>& streams, volatile int& error) {
  const pid_t parent = getpid();
  const pid_t child = vfork();  // NOLINT(bugprone-unsafe-functions)
  if (child != 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  // Out of the terminal's reach, so that Ctrl-C goes to the lab alone.
  setpgid(0, 0);
  for (int stream = 0; stream < 3; ++stream) dup2(streams[stream], stream);
  close_range(3, ~0U, 0);
  if (getppid() == parent) execvpe(words[0], words, environment);
  error = errno;
  _exit(127);
}

std::map<pid_t, Duration> cpu_by_thread(const std::filesystem::path& process) {
  constexpr int kFieldsFromNameToTimes = 11;
  std::map<pid_t, Duration> times;
  std::error_code ended;
  for (std::filesystem::directory_iterator thread(process / "task", ended), end;
       !ended && thread != end; thread.increment(ended)) {
    std::string line;
    if (!std::getline(std::ifstream(thread->path() / "stat"), line)) continue;
    std::istringstream fields(line.substr(line.rfind(')') + 1));
    std::string skipped;
    for (int i = 0; i < kFieldsFromNameToTimes; ++i) fields >> skipped;
    std::int64_t user = 0;
    std::int64_t system = 0;
    fields >> user >> system;
    times[std::stoi(line)] = Duration{1s} / sysconf(_SC_CLK_TCK) * (user + system);
  }
  return times;
}

}  // namespace

ChildProcess::ChildProcess(const Command& command) {
  std::vector<char*> words = pointers_to(command.words);
  words.push_back(nullptr);
  const FileDescriptor nothing(checked(open("/dev/null", O_RDWR | O_CLOEXEC), "/dev/null"));
  const auto or_nothing = [&](int stream) { return stream < 0 ? nothing.get() : stream; };
  const std::array streams{nothing.get(), or_nothing(command.output), or_nothing(command.errors)};
  const std::string failure = "cannot run " + command.words.front();
  volatile int error = 0;
  group_ = id_ = checked(
      spawn(words.data(), environment_with(command.environment).data(), streams, error), failure);
  if (error != 0) {
    wait();
    throw std::system_error(error, std::generic_category(), failure);
  }
}

ChildProcess::~ChildProcess() {
  signal(SIGKILL);
  wait();
}

void ChildProcess::signal(int number) const {
  if (!exit_code_) kill(-group_, number);
}

std::optional<int> ChildProcess::exit_code() {
  reap(WNOHANG);
  return exit_code_;
}

int ChildProcess::wait() {
  while (!exit_code_) reap(0);
  return *exit_code_;
}

void ChildProcess::pass_to(pid_t orphan) {
  id_ = orphan;
  exit_code_.reset();
}

void ChildProcess::reap(int flags) {
  int status = 0;
  if (exit_code_) return;
  const pid_t ended = waitpid(id_, &status, flags);
  if (ended == 0 || (ended < 0 && errno == EINTR)) return;
  exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

ProcessUsage ChildProcess::usage() const {
  ProcessUsage usage;
  clockid_t clock = 0;
  timespec cpu{};
  if (exit_code_ || clock_getcpuclockid(id_, &clock) != 0 || clock_gettime(clock, &cpu) != 0) {
    return usage;
  }
  usage.cpu = from_timespec(cpu);

  const std::filesystem::path folder = "/proc/" + std::to_string(id_);
  std::uint64_t mapped_pages = 0;
  std::uint64_t resident_pages = 0;
  std::ifstream(folder / "statm") >> mapped_pages >> resident_pages;
  usage.resident_bytes = resident_pages * getpagesize();
  usage.cpu_by_thread = cpu_by_thread(folder);
  std::error_code hidden;
  usage.open_files = std::distance(std::filesystem::directory_iterator(folder / "fd", hidden), {});
  return usage;
}

std::filesystem::path beside_this_program(const std::string& name) {
  const std::filesystem::path folder =
      std::filesystem::read_symlink("/proc/self/exe").parent_path();
  // Test programs are one folder down.
  for (const auto& path : {folder / name, folder.parent_path() / name}) {
    if (is_regular_file(path)) return path;
  }
  throw std::runtime_error((folder / name).string() + " is missing; `./run build` makes it");
}

}  // namespace lockstep::lab
