#pragma once

// A host at its limit of tasks cannot start a thread, and a node must not depend on doing so. These
// threads are started once and kept. More are added while all are busy, if the host allows it, so
// that a name server that hangs holds up no other work.

#include <functional>
#include <future>
#include <memory>

namespace lockstep {

/// Runs work that may block. Nothing waits for it at the end, so it must own all that it touches,
/// or its owner must wait for its future.
class HelperThreads {
 public:
  /// Throws std::system_error if the first threads cannot start.
  HelperThreads();
  ~HelperThreads();
  HelperThreads(const HelperThreads&) = delete;
  HelperThreads& operator=(const HelperThreads&) = delete;

  /// Work begins in the order given. The future holds its result, or what it threw.
  template <class Work>
  auto run(Work work) {
    auto task = std::make_shared<std::packaged_task<decltype(work())()>>(std::move(work));
    auto result = task->get_future();
    post([task = std::move(task)] { (*task)(); });
    return result;
  }

  /// In the whole process, also for owners that are gone.
  [[nodiscard]] static bool is_any_work_left();

 private:
  void post(std::function<void()> work);

  class State;
  std::shared_ptr<State> state_;
};

template <class Result>
[[nodiscard]] bool is_done(const std::future<Result>& work) {
  return work.valid() && work.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

}  // namespace lockstep
