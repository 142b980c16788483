#include "app/api/own_command.h"

#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "app/api/failure.h"

namespace lockstep {
namespace {

constexpr int kPatienceMs = 120'000;

pid_t spawn(std::vector<std::string>& words, const MemoryFile& output, const MemoryFile& errors) {
  std::string name = "lockstep";
  std::vector<char*> arguments{name.data()};
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, output.descriptor(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&files, errors.descriptor(), STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  pid_t child = 0;
  const int error =
      posix_spawn(&child, "/proc/self/exe", &files, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&files);
  if (error == 0) return child;
  throw ApiFailure(ApiFailure::kUnavailable,
                   "cannot start a process: " + std::generic_category().message(error));
}

}  // namespace

MemoryFile::MemoryFile(std::string_view text)
    : file_(checked(memfd_create("lockstep", MFD_CLOEXEC), "memfd_create")) {
  std::ofstream(path()) << text;
}

std::filesystem::path MemoryFile::path() const {
  return "/proc/self/fd/" + std::to_string(file_.get());
}

std::string text_in(const std::filesystem::path& file) {
  std::ifstream stream(file);
  if (!stream) throw std::runtime_error("cannot read " + file.string());
  return {std::istreambuf_iterator<char>(stream), {}};
}

CommandResult run_own_command(std::vector<std::string> words) {
  const MemoryFile output;
  const MemoryFile errors;
  const pid_t child = spawn(words, output, errors);
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, child, 0)));
  pollfd ended{.fd = process.get(), .events = POLLIN};
  if (process && TEMP_FAILURE_RETRY(poll(&ended, 1, kPatienceMs)) == 0) kill(child, SIGKILL);
  int status = 0;
  checked(TEMP_FAILURE_RETRY(waitpid(child, &status, 0)), "waitpid");
  if (!WIFEXITED(status))
    throw ApiFailure(ApiFailure::kUnknown,
                     words.front() + " took too much time or memory, and was ended");
  std::string complaint = text_in(errors.path());
  if (complaint.ends_with('\n')) complaint.pop_back();
  return {WEXITSTATUS(status), text_in(output.path()), std::move(complaint)};
}

}  // namespace lockstep
