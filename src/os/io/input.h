#pragma once

// A source's input. Each leg has a thread that opens it, reads it, and opens it again when it
// fails. Opening may block on a name or a peer, and that must never hold up the node.

#include <memory>
#include <vector>

#include "core/base/event.h"
#include "core/ts/input_sink.h"
#include "os/io/stream_url.h"

namespace lockstep {

class Input {
 public:
  /// `events` is called from those threads.
  Input(const std::vector<StreamUrl>& legs, EventSink& events);
  ~Input();
  Input(const Input&) = delete;
  Input& operator=(const Input&) = delete;

  /// Replaces the legs, which counts as a restart of the encoder. One that is in both lists stays
  /// open, and none waits for an old one unless it needs its port. Never blocks.
  void set(const std::vector<StreamUrl>& legs);

  /// Readable while drain() has something to hand over. Never changes.
  [[nodiscard]] int fd() const;
  /// Hands over what has arrived, with its arrival times. Never blocks. Call it every 10 ms or so
  /// even if nothing has, to end the wait for what one leg lost.
  void drain(InputSink& sink);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep
