#include "core/control/aside.h"

namespace lockstep {

void Aside::post(std::function<void()> work, Sequel sequel) {
  waiting_.push_back(std::move(work));
  sequels_of_waiting_.push_back(std::move(sequel));
  start();
}

void Aside::start() {
  if (waiting_.empty() || !sequels_of_running_.empty()) return;
  sequels_of_running_ = std::exchange(sequels_of_waiting_, {});
  runner_([batch = std::make_shared<decltype(waiting_)>(std::exchange(waiting_, {}))] {
    for (std::function<void()>& work : *batch) std::exchange(work, nullptr)();
  });
}

void Aside::finish(LocalTime now) {
  for (const Sequel& sequel : std::exchange(sequels_of_running_, {})) {
    if (sequel) sequel(now);
  }
  start();
}

}  // namespace lockstep
