#pragma once

#include <functional>
#include <string>

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace lockstep {

/// What two of the commands do with a node's file, when they name no other host.
struct LocalCommands {
  std::function<void(const std::string&)> doctor;
  std::function<void(const std::string&)> upgrade;
};

/// `invite`, `enrol`, `doctor`, `logs`, `restart` and `upgrade`.
void add_fleet_commands(CLI::App& app, const LocalCommands& local);

}  // namespace lockstep
