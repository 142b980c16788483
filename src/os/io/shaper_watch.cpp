#include "os/io/shaper_watch.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <system_error>

#include "core/base/time.h"
#include "os/io/route.h"

namespace lockstep::io {

// A shaper cuts a run of datagrams up and drops what it has no room for, without telling the
// sender.
std::set<int> shaped_interfaces() {
  static constexpr auto kTakeRunsWhole = std::to_array<std::string_view>(
      {"noqueue", "pfifo_fast", "fq_codel", "fq", "mq", "ingress", "clsact"});
  std::set<int> shaped;
  for (const auto& [interface, kind] : all_queues()) {
    if (std::ranges::count(kTakeRunsWhole, kind) == 0) shaped.insert(interface);
  }
  return shaped;
}

std::shared_ptr<ShaperWatch> ShaperWatch::shared() {
  static std::mutex mutex;
  static std::weak_ptr<ShaperWatch> present;
  const std::scoped_lock lock(mutex);
  std::shared_ptr<ShaperWatch> watch = present.lock();
  try {
    if (!watch) present = watch = std::make_shared<ShaperWatch>();
  } catch (const std::system_error&) {
    return nullptr;
  }
  return watch;
}

bool ShaperWatch::is_shaped(int interface) const {
  const std::scoped_lock lock(mutex_);
  return shaped_.contains(interface);
}

void ShaperWatch::watch(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "shapers");
  std::condition_variable_any never;
  std::unique_lock lock(mutex_);
  while (!never.wait_for(lock, stop, 1s, [&] { return stop.stop_requested(); })) {
    lock.unlock();
    try {
      std::set<int> shaped = shaped_interfaces();
      lock.lock();
      shaped_.swap(shaped);
    } catch (const std::system_error&) {
      // The last answer stands.
      lock.lock();
    }
  }
}

}  // namespace lockstep::io
