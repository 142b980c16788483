#pragma once

// The checker on a thread of its own. Judging a long run takes seconds, and the threads that send
// the feed and time the faults must not wait for that.

#include <condition_variable>
#include <future>
#include <thread>

#include "lab/check/checker.h"

namespace lockstep::lab {

class LiveChecker {
 public:
  explicit LiveChecker(const World& world);

  /// From any thread. Returns at once; calls are made in order.
  void tell(std::function<void(Checker&)> call);

  /// Waits for all that was told before, and for the answer.
  template <class Question>
  auto ask(Question question) {
    std::packaged_task<std::invoke_result_t<Question, Checker&>(Checker&)> task(question);
    auto answer = task.get_future();
    tell([shared = std::make_shared<decltype(task)>(std::move(task))](Checker& checker) {
      (*shared)(checker);
    });
    wake_.notify_one();
    return answer.get();
  }

 private:
  void work(const std::stop_token& stop);

  Checker checker_;
  std::mutex mutex_;
  std::condition_variable_any wake_;
  std::vector<std::function<void(Checker&)>> calls_;
  std::jthread thread_;
};

}  // namespace lockstep::lab
