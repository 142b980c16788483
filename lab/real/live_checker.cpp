#include "lab/real/live_checker.h"

namespace lockstep::lab {
namespace {

/// Waking the thread for each call would cost the callers more than the call.
constexpr Duration kRound = 20ms;

}  // namespace

LiveChecker::LiveChecker(const World& world)
    : checker_(world), thread_(std::bind_front(&LiveChecker::work, this)) {}

void LiveChecker::tell(std::function<void(Checker&)> call) {
  const std::scoped_lock lock(mutex_);
  calls_.push_back(std::move(call));
}

void LiveChecker::work(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    wake_.wait_for(lock, stop, kRound, [this] { return !calls_.empty(); });
    const std::vector<std::function<void(Checker&)>> calls = std::exchange(calls_, {});
    lock.unlock();
    for (const auto& call : calls) call(checker_);
  }
}

}  // namespace lockstep::lab
