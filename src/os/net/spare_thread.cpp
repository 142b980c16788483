#include "os/net/spare_thread.h"

#include <pthread.h>

#include <system_error>

#include "os/net/os_clock.h"

namespace lockstep {

bool SpareThread::start(const Terms& terms) {
  if (thread_.joinable() || local_now() < may_start_at_) return is_at_work_;
  try {
    thread_ = std::thread([this, terms] {
      pthread_setname_np(pthread_self(), name_);
      if (terms.priority) raise_priority(*terms.priority);
      std::optional<Watchdog> watchdog;
      try {
        watchdog.emplace(terms.alarm);
      } catch (const std::system_error&) {
        return;  // Nothing that carries feeds may run unwatched.
      }
      is_at_work_ = true;
      work_(*watchdog);
    });
  } catch (const std::system_error&) {
    may_start_at_ = local_now() + 1s;
  }
  return false;
}

void SpareThread::join() {
  if (thread_.joinable()) thread_.join();
  is_at_work_ = false;
  may_start_at_ = kNever;
}

}  // namespace lockstep
