#pragma once

#include <functional>
#include <memory>

namespace lockstep {

/// Keeps slow work, such as reading a file or looking up a name, off the node's thread.
class Mailbox {
 public:
  using Task = std::function<void()>;

  Mailbox();

  /// Runs `work` on a new thread, and the task that it returns in a later run_finished(). Nothing
  /// waits for that thread, so `work` must own all that it touches.
  void run_aside(std::function<Task()> work);

  /// Readable while run_finished() has something to do.
  [[nodiscard]] int descriptor() const;
  void run_finished();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace lockstep
