#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/base/time.h"

namespace lockstep::lab {

struct Command {
  /// The first is a path, or a name to find on PATH.
  std::vector<std::string> words;
  /// "NAME=value", on top of this process's own.
  std::vector<std::string> environment;
  /// Descriptors for the child; -1 is /dev/null.
  int output = -1;
  int errors = -1;
};

struct ProcessUsage {
  Duration cpu{};
  std::uint64_t resident_bytes = 0;
  std::uint64_t open_files = 0;
  /// In the kernel's ticks, which are usually 10 ms.
  std::map<pid_t, Duration> cpu_by_thread;
};

/// A program that cannot outlive the thread that started it, however that ends.
class ChildProcess {
 public:
  /// Throws if the program cannot be run.
  explicit ChildProcess(const Command& command);
  /// Kills it.
  ~ChildProcess();
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;

  /// Reaches the programs that it started, too.
  void signal(int number) const;
  /// Once it has ended, its exit code, or 128 plus the signal as in a shell. Never blocks.
  std::optional<int> exit_code();
  int wait();
  /// After it has ended: stands for a program that it started and left running.
  void pass_to(pid_t orphan);
  [[nodiscard]] pid_t id() const { return id_; }
  /// Zeros once it has ended.
  [[nodiscard]] ProcessUsage usage() const;

 private:
  void reap(int flags);

  pid_t id_ = 0;
  pid_t group_ = 0;
  std::optional<int> exit_code_;
};

/// A file built or installed beside the running program. Throws if it is not there.
std::filesystem::path beside_this_program(const std::string& name);

}  // namespace lockstep::lab
