#include "app/upgrade/successor.h"

#include <fmt/core.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "app/upgrade/installed.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr Duration kListenFor = 2ms;
constexpr Duration kHungAfter = 3s;

std::pair<FileDescriptor, FileDescriptor> socket_pair() {
  std::array<int, 2> ends{};
  checked(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "cannot open a socket");
  return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

std::vector<char*> pointers_to(std::vector<std::string>& words) {
  std::vector<char*> pointers(words.size() + 1);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  return pointers;
}

}  // namespace

Successor::Successor(std::pair<FileDescriptor, FileDescriptor> ends)
    : channel_(std::move(ends.first)), its_end_(std::move(ends.second)) {}

Successor::Successor(const std::filesystem::path& program, const std::string& node_file,
                     const std::vector<LastingSocket>& sockets)
    : Successor(socket_pair()) {
  posix_spawn_file_actions_t actions{};
  posix_spawn_file_actions_init(&actions);
  // To duplicate a descriptor onto itself keeps it open in the child, and in no other thread's.
  const auto pass = [&](const FileDescriptor& descriptor) {
    posix_spawn_file_actions_adddup2(&actions, descriptor.get(), descriptor.get());
    return static_cast<std::uint32_t>(descriptor.get());
  };
  UpgradeMessage list{.step = UpgradeStep::kSockets};
  for (const auto& [name, socket, history] : sockets)
    list.sockets.push_back({name, pass(socket), pass(history)});

  std::vector<std::string> arguments{program == kOwnProgram ? installed_program() : program, "run",
                                     node_file};
  std::vector<std::string> variables{fmt::format("{}={}", kUpgradeVariable, pass(its_end_))};
  for (char* const* variable = environ; *variable != nullptr; ++variable)
    variables.emplace_back(*variable);
  const int error = posix_spawn(&id_, program.c_str(), &actions, nullptr,
                                pointers_to(arguments).data(), pointers_to(variables).data());
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0)
    throw std::system_error(error, std::generic_category(), "cannot run " + program.string());
  is_ours_ = true;
  its_end_ = {};
  send(list);
}

Successor::~Successor() {
  if (!is_ours_) return;
  kill(id_, SIGKILL);
  waitpid(id_, nullptr, 0);
}

void Successor::signal(int number) {
  is_told_to_stop_ = is_told_to_stop_ || number != SIGHUP;
  kill(id_, number);
}

void Successor::listen() {
  if (const std::optional<UpgradeMessage> message = channel_.receive(kListenFor)) {
    if (message->step == UpgradeStep::kFailed) throw std::runtime_error(message->text);
    if (message->step == UpgradeStep::kReady) {
      version_ = message->text;
      can_answer_ = message->answers;
    }
    if (message->step != UpgradeStep::kWorking && message->step != UpgradeStep::kAlive) return;
    is_working_ = true;
    heard_at_ = local_now();
    unanswered_for_ = {};
    return send({UpgradeStep::kAlive});
  }
  if (is_working_ && can_answer_ && !is_told_to_stop_) unanswered_for_ += kListenFor;
  if (unanswered_for_ > kHungAfter) throw std::runtime_error("it stopped answering");
  int status = 0;
  if (waitpid(id_, &status, WNOHANG) != id_) return;
  is_ours_ = false;
  has_stopped_ = version_ && WIFEXITED(status) && WEXITSTATUS(status) == 0;
  throw std::runtime_error(WIFEXITED(status)
                               ? fmt::format("it exited with status {}", WEXITSTATUS(status))
                               : fmt::format("it was ended by signal {}", WTERMSIG(status)));
}

}  // namespace lockstep
