#pragma once

// Work that grows with the plan or the log must not run in a turn of the feeds. The core has no
// threads, so it hands such work to the program, and takes the result in a later turn. Without a
// Runner, as in the simulator, the work is done at once.

#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "core/base/time.h"

namespace lockstep {

/// Empty until the work is done.
template <class T>
using Later = std::shared_ptr<const std::optional<T>>;

class Aside {
 public:
  /// Calls its argument on any thread, and after that has finish() called on the host's own.
  using Runner = std::function<void(std::function<void()>)>;

  void set_runner(Runner runner) { runner_ = std::move(runner); }
  void finish(LocalTime now);

  /// `work` must own all that it touches. `then` is called with its result on the host's thread,
  /// in this call or later. Work is done one piece at a time, in the order given.
  template <class Work, class Then>
  void run(LocalTime now, Work work, Then then) {
    if (!runner_) return then(now, work());
    const auto result = std::make_shared<std::optional<decltype(work())>>();
    post([result, work = std::move(work)]() mutable { result->emplace(work()); },
         [result, then = std::move(then)](LocalTime at) { then(at, std::move(**result)); });
  }
  /// The same, for a caller that looks for the result.
  template <class Work>
  auto later(Work work) -> Later<decltype(work())> {
    const auto result = std::make_shared<std::optional<decltype(work())>>();
    run({}, std::move(work), [result](LocalTime /*now*/, auto done) { *result = std::move(done); });
    return result;
  }
  /// Even to free something large takes long.
  void drop(std::shared_ptr<const void> large) {
    if (runner_) post([large = std::move(large)]() mutable { large.reset(); }, {});
  }

 private:
  using Sequel = std::function<void(LocalTime)>;

  void post(std::function<void()> work, Sequel sequel);
  void start();

  Runner runner_;
  std::vector<std::function<void()>> waiting_;
  std::vector<Sequel> sequels_of_waiting_;
  /// Empty unless the Runner has work.
  std::vector<Sequel> sequels_of_running_;
};

}  // namespace lockstep
