#pragma once

#include <map>

#include "lab/real/line_pipe.h"
#include "lab/real/poller.h"
#include "lab/real/true_clock.h"

namespace lockstep::lab {

/// The main thread's loop: does things at their times, and reads children's lines meanwhile.
class Agenda {
 public:
  using Task = std::function<void()>;

  /// From here on SIGINT, SIGTERM and SIGHUP end run_until(), and not the process.
  explicit Agenda(const TrueClock& clock);

  void at(TrueTime time, Task task);
  void every(Duration period, TrueTime from, const Task& task);
  void watch(LinePipe& pipe) { pipes_.add(pipe.read_end(), pipe); }

  /// Returns false if a signal came first.
  bool run_until(TrueTime end);
  /// In measured time. An idle turn takes up to 100 ms.
  [[nodiscard]] Duration longest_turn() const { return longest_turn_; }

 private:
  TrueClock clock_;
  Duration longest_turn_{};
  std::multimap<TrueTime, Task> tasks_;
  Poller<LinePipe> pipes_;
};

}  // namespace lockstep::lab
