#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "core/base/time.h"

namespace lockstep {

struct Invitation {
  std::filesystem::path plan;
  /// The hosts' folder, if it is not the usual one.
  std::filesystem::path out;
  std::vector<std::string> hosts;
  Duration life{};
  /// Their codes end, and none is made.
  bool cancels = false;
};

/// `lockstep invite`: prints a line for each host, once its ticket is in the log. Throws
/// std::runtime_error.
void invite(const Invitation& given);

}  // namespace lockstep
