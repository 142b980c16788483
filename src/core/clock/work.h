#pragma once

// A long computation that runs in slices, so that it never holds up the feed.
//
// It is a coroutine. `co_yield cost` states roughly how long the last stretch took, since the core
// has no clock to read; `co_yield other_work` runs that to its end.

#include <coroutine>
#include <exception>
#include <memory>
#include <utility>

#include "core/base/time.h"

namespace lockstep {

class Work {
 public:
  struct promise_type {  // NOLINT(readability-identifier-naming): the language names it
    Duration spent{};
    std::unique_ptr<Work> inner;

    Work get_return_object() { return Work(Handle::from_promise(*this)); }
    static std::suspend_always initial_suspend() noexcept { return {}; }
    static std::suspend_always final_suspend() noexcept { return {}; }
    std::suspend_always yield_value(Duration cost) {
      spent = cost;
      return {};
    }
    std::suspend_always yield_value(Work work) {
      inner = std::make_unique<Work>(std::move(work));
      return {};
    }
    static void return_void() {}
    static void unhandled_exception() { throw; }
  };

  Work(Work&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Work& operator=(Work&&) = delete;
  ~Work() {
    if (handle_) handle_.destroy();
  }

  /// Runs until `budget` is spent; returns whether the work is done.
  bool run(Duration& budget) {  // NOLINT(misc-no-recursion): as deep as the coroutines nest
    promise_type& promise = handle_.promise();
    while (!handle_.done()) {
      if (budget <= 0ns || (promise.inner && !promise.inner->run(budget))) return false;
      promise.inner.reset();
      handle_.resume();
      budget -= std::exchange(promise.spent, 0ns);
    }
    return true;
  }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit Work(Handle handle) : handle_(handle) {}

  Handle handle_;
};

}  // namespace lockstep
