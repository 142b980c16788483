#pragma once

// Where relays and the floor are compared: a network of their own, and a core for each.

#include <sched.h>

#include <string>
#include <vector>

#include "os/net/file_descriptor.h"

namespace lockstep::lab {

/// While it lives, this thread and all that it starts are in that network, on the other cores. It
/// takes root.
class Bed {
 public:
  explicit Bed(size_t own_cores);
  ~Bed();
  Bed(const Bed&) = delete;
  Bed& operator=(const Bed&) = delete;

  /// Runs a shell script, and throws if a command fails.
  static void configure(const std::string& script);
  [[nodiscard]] int own_core(size_t number) const { return own_cores_.at(number); }

 private:
  FileDescriptor usual_network_;
  cpu_set_t usual_cores_{};
  std::vector<int> own_cores_;
};

}  // namespace lockstep::lab
