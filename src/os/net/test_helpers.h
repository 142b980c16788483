#pragma once

// For tests that wait on other threads and processes.

#include <filesystem>
#include <fstream>
#include <functional>
#include <sstream>

#include "os/net/os_clock.h"

namespace lockstep {

/// Polls `done` for a generous time. Returns whether it came true.
inline bool eventually(const std::function<bool()>& done) {
  for (const LocalTime limit = local_now() + 30s; local_now() < limit;
       sleep_until(local_now() + 1ms)) {
    if (done()) return true;
  }
  return false;
}

/// Empty if there is no such file.
inline std::string text_in(const std::filesystem::path& file) {
  return (std::ostringstream() << std::ifstream(file).rdbuf()).str();
}

}  // namespace lockstep
