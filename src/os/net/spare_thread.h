#pragma once

// A thread that starts when it is first wanted. Nobody waits for that, and a host at its limit of
// tasks does without it.

#include <atomic>
#include <functional>
#include <optional>
#include <thread>

#include "os/net/scheduling.h"
#include "os/net/watchdog.h"

namespace lockstep {

class SpareThread {
 public:
  struct Terms {
    std::optional<Priority> priority;
    /// For when it is stuck.
    Watchdog::Alarm alarm = nullptr;
  };
  using Work = std::function<void(Watchdog&)>;

  SpareThread(const char* name, Work work) : name_(name), work_(std::move(work)) {}

  /// Starts it unless that has been done. Returns whether it is at work yet.
  bool start(const Terms& terms);
  /// The caller has told the work to return. It does not start again.
  void join();

 private:
  const char* name_;
  Work work_;
  LocalTime may_start_at_ = kLongAgo;
  std::atomic<bool> is_at_work_ = false;
  std::thread thread_;
};

}  // namespace lockstep
