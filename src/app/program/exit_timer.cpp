#include "app/program/exit_timer.h"

#include <poll.h>

namespace lockstep {
namespace {

constexpr std::chrono::milliseconds kStep = 50ms;

}  // namespace

ExitTimer::ExitTimer(std::function<void(const char*)> end_process)
    : end_process_(std::move(end_process)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

ExitTimer::~ExitTimer() {
  thread_.request_stop();
  changed_.ring();
}

void ExitTimer::allow(Duration limit, const char* awaited) {
  awaited_ = awaited;
  left_ = limit;
  changed_.ring();
}

void ExitTimer::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "exit timer");
  while (!stop.stop_requested()) {
    Duration left = left_;
    if (left <= 0s) return end_process_(awaited_);
    pollfd rung{.fd = changed_.fd(), .events = POLLIN};
    if (poll(&rung, 1, left == kForever ? -1 : static_cast<int>(kStep.count())) != 0) {
      changed_.clear();
    } else {
      left_.compare_exchange_strong(left, left - kStep);
    }
  }
}

}  // namespace lockstep
