#include "app/program/understudy.h"

#include <sched.h>

#include <algorithm>
#include <utility>

#include "os/net/os_clock.h"
#include "os/net/scheduling.h"

namespace lockstep {
namespace {

/// Longer than an ordinary wake-up takes.
constexpr Duration kGrace = 600us;
constexpr Duration kLookForCuesEvery = 10ms;

void keep_off(int core, cpu_set_t allowed) {
  if (core < 0 || sched_getcpu() != core) return;
  CPU_CLR(core, &allowed);
  sched_setaffinity(0, sizeof allowed, &allowed);
}

}  // namespace

Understudy::Understudy(bool realtime, std::function<bool(const Cue&)> output)
    : output_(std::move(output)),
      thread_([this, realtime](const std::stop_token& stop) { work(stop, realtime); }) {}

void Understudy::lend(std::vector<Cue> cues) {
  busy_core_ = sched_getcpu();
  const std::scoped_lock lock(mutex_);
  cues_.swap(cues);
  lent_ = true;
}

std::vector<Cue> Understudy::recall() {
  const std::scoped_lock lock(mutex_);
  lent_ = false;
  return std::exchange(played_, {});
}

LocalTime Understudy::output_overdue() {
  const std::scoped_lock lock(mutex_);
  for (; !cues_.empty(); cues_.erase(cues_.begin())) {
    const Cue& cue = cues_.front();
    if (local_now() < cue.due + kGrace) return cue.due + kGrace;
    if (lent_ && output_(cue)) played_.push_back(cue);
  }
  return local_now() + kLookForCuesEvery;
}

void Understudy::work(const std::stop_token& stop, bool realtime) {
  pthread_setname_np(pthread_self(), "understudy");
  tighten_timers();
  if (realtime) raise_priority(Priority::kPlayout);
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);

  while (!stop.stop_requested()) {
    const LocalTime next = output_overdue();
    keep_off(busy_core_, allowed);
    sleep_until(next);
  }
}

}  // namespace lockstep
