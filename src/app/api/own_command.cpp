#include "app/api/own_command.h"

#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <fstream>

#include "app/api/failure.h"
#include "app/console/caller_line.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr Duration kPatience = 2min;
constexpr int kLookEveryMs = 100;

pid_t spawn(std::vector<std::string>& words, const MemoryFile& output, const MemoryFile& errors,
            const CallerLine& line) {
  std::string name = "lockstep";
  std::vector<char*> arguments{name.data()};
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  std::string variable = std::string(CallerLine::kVariable) + "=1";
  std::vector<char*> environment{variable.data()};
  for (char** inherited = environ; *inherited != nullptr; ++inherited)
    environment.push_back(*inherited);
  environment.push_back(nullptr);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, line.commands_end(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&files, output.descriptor(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&files, errors.descriptor(), STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  pid_t child = 0;
  const int error =
      posix_spawn(&child, "/proc/self/exe", &files, nullptr, arguments.data(), environment.data());
  posix_spawn_file_actions_destroy(&files);
  if (error == 0) return child;
  throw ApiFailure(ApiFailure::kUnavailable,
                   "cannot start a process: " + std::generic_category().message(error));
}

/// Returns the child's status.
int answer_until_ended(pid_t child, const CallerLine& line,
                       const std::function<bool()>& is_awaited) {
  // On a kernel that gives no such descriptor, the end is noticed at the next look.
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, child, 0)));
  const LocalTime end = local_now() + kPatience;
  int status = 0;
  while (checked(waitpid(child, &status, WNOHANG), "waitpid") == 0) {
    std::array watched{pollfd{.fd = line.own_end(), .events = POLLIN},
                       pollfd{.fd = process.get(), .events = POLLIN}};
    if (poll(watched.data(), watched.size(), kLookEveryMs) > 0) line.answer_by(is_awaited);
    if (local_now() > end) kill(child, SIGKILL);
  }
  return status;
}

}  // namespace

MemoryFile::MemoryFile(std::string_view text)
    : file_(checked(memfd_create("lockstep", MFD_CLOEXEC), "memfd_create")) {
  std::ofstream(path()) << text;
}

std::filesystem::path MemoryFile::path() const {
  return "/proc/self/fd/" + std::to_string(file_.get());
}

std::string contents_of(const std::filesystem::path& file) {
  std::ifstream stream(file);
  if (!stream) throw std::runtime_error("cannot read " + file.string());
  return {std::istreambuf_iterator<char>(stream), {}};
}

CommandResult run_own_command(std::vector<std::string> words,
                              const std::function<bool()>& is_awaited) {
  const MemoryFile output;
  const MemoryFile errors;
  const CallerLine line;
  const int status = answer_until_ended(spawn(words, output, errors, line), line, is_awaited);
  if (!WIFEXITED(status))
    throw ApiFailure(ApiFailure::kUnknown,
                     words.front() + " took too much time or memory, and was ended");
  std::string complaint = contents_of(errors.path());
  if (complaint.ends_with('\n')) complaint.pop_back();
  return {WEXITSTATUS(status), contents_of(output.path()), std::move(complaint)};
}

}  // namespace lockstep
