#pragma once

#include <memory>

#include "core/base/event.h"
#include "core/ts/input_sink.h"
#include "os/io/stream_url.h"

namespace lockstep {

/// A source's input. A thread of its own opens it, reads it, and opens it again when it fails.
class Input {
 public:
  /// `events` is called from that thread.
  Input(const StreamUrl& url, EventSink& events);
  ~Input();
  Input(const Input&) = delete;
  Input& operator=(const Input&) = delete;

  /// Readable while drain() has something to hand over. Never changes.
  [[nodiscard]] int fd() const;
  /// Hands over what has arrived, with its arrival times. Never blocks.
  void drain(LocalTime now, InputSink& sink);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep
