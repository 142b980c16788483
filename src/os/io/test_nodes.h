#pragma once

// Real `lockstep` processes on loopback, for tests of inputs and outputs.

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <map>

#include "os/io/test_tools.h"

namespace lockstep::io {

class TestNodes {
 public:
  /// Sources must have "source" in their names.
  explicit TestNodes(const std::vector<std::string>& names) {
    std::string line =
        fmt::format("cd {} && exec > keys.log 2>&1 && {} keys new cup", folder / "", kProgram);
    for (const std::string& name : names) {
      const bool is_source = name.find("source") != std::string::npos;
      line += fmt::format(" && {} keys admit cup.admitting-key {} {}", kProgram,
                          is_source ? "source" : "edge", name);
      addresses_[name] = "127.0.0.1:" + free_port();
      if (is_source) sources_.push_back(addresses_[name]);
    }
    EXPECT_TRUE(Command(line).succeeds());
  }

  ~TestNodes() {
    if (!testing::Test::HasFailure()) return;
    for (const auto& [name, address] : addresses_) fmt::print("{}:\n{}\n", name, log(name));
  }

  /// `settings` are lines of the node's file. `before` stands before its command in a shell.
  void start(const std::string& name, const std::string& settings,
             const std::string& before = "exec") {
    std::vector<std::string> others = sources_;
    std::erase(others, addresses_.at(name));
    const std::string join = others.empty() ? "" : fmt::format("'{}'", fmt::join(others, "', '"));
    save_file(folder / (name + ".toml"),
              bytes_of(fmt::format("key = '{}.key'\nlisten = '{}'\njoin = [{}]\n{}", name,
                                   addresses_.at(name), join, settings)));
    running_.try_emplace(name, fmt::format("{0} {1} run {2}.toml > {2}.out 2> {2}.log", before,
                                           kProgram, folder / name));
  }
  void start_edge(const std::string& name, const std::vector<std::string>& outputs) {
    start(name, fmt::format("outputs = ['{}']\n", fmt::join(outputs, "', '")));
  }
  void kill(const std::string& name) { running_.erase(name); }
  void freeze(const std::string& name, Duration span) const {
    running_.at(name).signal(SIGSTOP);
    // On a busy machine its other threads play on until the one that takes the signal has run.
    siginfo_t stopped{};
    waitid(P_PID, running_.at(name).id(), &stopped, WSTOPPED | WEXITED | WNOWAIT);
    sleep_until(local_now() + span);
    running_.at(name).signal(SIGCONT);
  }

  [[nodiscard]] std::string log(const std::string& name) const {
    return text_in(folder / (name + ".log"));
  }
  [[nodiscard]] size_t count_in_log(const std::string& name, std::string_view text) const {
    const std::string all = log(name);
    size_t count = 0;
    for (size_t at = 0; (at = all.find(text, at)) != std::string_view::npos; ++at) ++count;
    return count;
  }

  TestFolder folder;

 private:
  static constexpr std::string_view kProgram = LOCKSTEP_BINARY_DIR "/lockstep";

  std::map<std::string, std::string> addresses_;
  std::vector<std::string> sources_;
  std::map<std::string, Command> running_;
};

}  // namespace lockstep::io
