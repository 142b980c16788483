#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "os/net/os_clock.h"

namespace lockstep {

/// Shares what one call has fetched, or its failure, with all who ask soon after. So
/// the nodes' work does not grow with the number of requests.
template <class T>
class Recent {
 public:
  explicit Recent(Duration lasts) : lasts_(lasts) {}

  std::shared_ptr<const T> get(const std::function<T()>& fetch, bool is_outdated = false) {
    const std::lock_guard lock(mutex_);
    if ((is_outdated && !failure_) || fetched_at_ < local_now() - lasts_) {
      try {
        value_ = std::make_shared<T>(fetch());
        failure_ = nullptr;
      } catch (const std::runtime_error&) {
        failure_ = std::current_exception();
      }
      fetched_at_ = local_now();
    }
    if (failure_) std::rethrow_exception(failure_);
    return value_;
  }

 private:
  Duration lasts_;
  std::mutex mutex_;
  LocalTime fetched_at_ = kLongAgo;
  std::shared_ptr<const T> value_;
  std::exception_ptr failure_;
};

}  // namespace lockstep
