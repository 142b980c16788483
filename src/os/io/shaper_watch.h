#pragma once

// Finds the interfaces that have a shaper, which can be added at any time. The kernel may take long
// to say, so one thread asks for all outputs.

#include <memory>
#include <set>
#include <thread>

#include "os/net/inheriting_mutex.h"

namespace lockstep::io {

/// By their indexes. It may block, and throws std::system_error.
std::set<int> shaped_interfaces();

class ShaperWatch {
 public:
  /// The one that all its users share, or null if the host refuses it a thread.
  static std::shared_ptr<ShaperWatch> shared();

  /// As of about a second ago.
  [[nodiscard]] bool is_shaped(int interface) const;

 private:
  void watch(const std::stop_token& stop);

  mutable InheritingMutex mutex_;
  std::set<int> shaped_;
  std::jthread thread_{[this](const std::stop_token& stop) { watch(stop); }};
};

}  // namespace lockstep::io
