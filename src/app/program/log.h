#pragma once

// Writes events to a file descriptor from a thread of its own, as text on a terminal and otherwise
// as JSON lines. Any thread may report, and a blocked descriptor holds none of them up.

#include <memory>
#include <thread>

#include "core/base/event.h"

namespace lockstep {

class Log : public EventSink {
 public:
  explicit Log(int descriptor);
  /// Waits up to a second for what is queued.
  ~Log() override;
  Log(const Log&) = delete;
  Log& operator=(const Log&) = delete;

  void report(Event event) override;
  /// Ends the process once what is queued is written, or after a second. Nothing is destroyed.
  [[noreturn]] void end_process(int code);

 private:
  class State;
  /// Shared with the thread, which may outlive this in a blocked write.
  std::shared_ptr<State> state_;
  std::thread thread_;
};

}  // namespace lockstep
