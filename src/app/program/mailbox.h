#pragma once

#include <functional>
#include <memory>

#include "os/net/helper_threads.h"

namespace lockstep {

/// Keeps slow work, such as reading a file or looking up a name, off the node's thread.
class Mailbox {
 public:
  using Task = std::function<void()>;

  explicit Mailbox(HelperThreads& helpers);

  /// Runs `work` on another thread, and the task that it returns in a later run_finished(). Nothing
  /// waits for that thread, so `work` must own all that it touches, and must not throw.
  void run_aside(std::function<Task()> work);

  /// Readable while run_finished() has something to do.
  [[nodiscard]] int descriptor() const;
  void run_finished();

 private:
  struct State;
  HelperThreads& helpers_;
  std::shared_ptr<State> state_;
};

}  // namespace lockstep
