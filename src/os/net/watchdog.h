#pragma once

// Finds a thread that is stuck, in a loop or in a wait, and says where.
//
// The thread watches itself. A timer interrupts it if it has not checked in, so no second thread
// has to get a processor from one that spins at real-time priority. Only time that the thread has
// spent running or asleep counts against it, and at most one step for each interruption. A process
// or machine that is paused is interrupted once, and a thread that waits for a processor neither
// runs nor sleeps.

#include <csignal>
#include <ctime>
#include <string_view>

#include "core/base/time.h"

namespace lockstep {

class Watchdog {
 public:
  /// A thread that has not checked in for so long is stuck.
  static constexpr Duration kLimit = 1700ms;

  /// Runs in a signal handler on the stuck thread, so it may not allocate or lock. `stack` names
  /// the calls, innermost first. The process is killed if this has not ended it in 200 ms.
  using Alarm = void (*)(std::string_view stack);

  /// Watches the calling thread from its first check_in(). Only that thread may use or destroy it.
  /// Throws std::system_error if the host allows no timer.
  explicit Watchdog(Alarm alarm);
  ~Watchdog();
  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;

  /// It is cheap enough for every turn. An idle thread should call it every 250 ms, or rest().
  void check_in();
  /// The thread may take as long as it likes until its next check_in().
  void rest();

 private:
  static void handle_signal(int number, siginfo_t* info, void* context);
  void take_step();
  void set_timer(Duration first, Duration every) const;

  Alarm alarm_;
  timer_t timer_{};
  /// When the timer was last set.
  LocalTime wound_at_ = kLongAgo;
  LocalTime stepped_at_ = kLongAgo;
  /// These are zero until the timer has run out.
  Duration charged_{};
  Duration had_core_{};
  long sleeps_ = 0;
};

}  // namespace lockstep
