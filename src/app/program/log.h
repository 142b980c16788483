#pragma once

// Writes events to a file descriptor from a thread of its own, as text on a terminal and otherwise
// as JSON lines. Any thread may report, and a blocked descriptor holds none of them up.

#include <functional>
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

  using LineWriter = std::function<void(std::string_view)>;
  /// From now on `write` gets each line too, as text. It has a thread and a queue of its own, so it
  /// may hang. Call it once at most, and before other threads report.
  void copy_to(LineWriter write);

  void report(Event event) override;
  /// Ends the process once what is queued is written, or after a second. Nothing is destroyed.
  [[noreturn]] void end_process(int code);

 private:
  class State;
  Log(LineWriter write, bool as_text);

  /// Shared with the thread, which may outlive this in a blocked write.
  std::shared_ptr<State> state_;
  std::thread thread_;
  std::unique_ptr<Log> copy_;
};

}  // namespace lockstep
