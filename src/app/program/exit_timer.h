#pragma once

// A thread that waits for a dead disk cannot be stopped, and the service starts no new node until
// this one has gone. So a stop has a time limit, after which the process ends as it stands.

#include <atomic>
#include <functional>
#include <thread>

#include "core/base/time.h"
#include "os/net/doorbell.h"

namespace lockstep {

class ExitTimer {
 public:
  /// `end_process` is called from the timer's own thread, with what was being waited for.
  explicit ExitTimer(std::function<void(const char* awaited)> end_process);
  ~ExitTimer();
  ExitTimer(const ExitTimer&) = delete;
  ExitTimer& operator=(const ExitTimer&) = delete;

  /// Replaces any earlier limit. `awaited` must be a literal.
  void allow(Duration limit, const char* awaited);

  /// Sets a limit when it is destroyed, and so for the members that are declared before it.
  class Stage {
   public:
    Stage(ExitTimer& timer, Duration limit, const char* awaited)
        : timer_(timer), limit_(limit), awaited_(awaited) {}
    ~Stage() { timer_.allow(limit_, awaited_); }
    Stage(const Stage&) = delete;
    Stage& operator=(const Stage&) = delete;

   private:
    ExitTimer& timer_;
    Duration limit_;
    const char* awaited_;
  };

 private:
  void run(const std::stop_token& stop);

  std::function<void(const char*)> end_process_;
  Doorbell changed_;
  std::atomic<const char*> awaited_ = "";
  /// In steps of the thread's waiting, so that a pause of the whole host uses up none.
  std::atomic<Duration> left_ = kForever;
  std::jthread thread_;
};

}  // namespace lockstep
