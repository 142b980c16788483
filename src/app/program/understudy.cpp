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

Understudy::Understudy(bool realtime)
    : thread_([this, realtime](const std::stop_token& stop) { work(stop, realtime); }) {}

Understudy::Lane::Lane(Understudy& understudy, std::function<bool(const Cue&)> output)
    : understudy_(understudy), output_(std::move(output)) {
  const std::scoped_lock lock(understudy_.mutex_);
  understudy_.lanes_.push_back(this);
}

Understudy::Lane::~Lane() {
  const std::scoped_lock lock(understudy_.mutex_);
  std::erase(understudy_.lanes_, this);
}

void Understudy::Lane::lend(std::vector<Cue> cues) {
  understudy_.busy_core_ = sched_getcpu();
  const std::scoped_lock lock(understudy_.mutex_);
  cues_.swap(cues);
  lent_ = true;
}

std::vector<TakenCue> Understudy::Lane::recall() {
  const std::scoped_lock lock(understudy_.mutex_);
  lent_ = false;
  return std::exchange(taken_, {});
}

LocalTime Understudy::output_overdue() {
  const std::scoped_lock lock(mutex_);
  LocalTime next = kNever;
  for (Lane* lane : lanes_) {
    std::vector<Cue>& cues = lane->cues_;
    for (; !cues.empty() && local_now() >= cues.front().due + kGrace; cues.erase(cues.begin())) {
      if (lane->lent_) lane->taken_.push_back({cues.front(), lane->output_(cues.front())});
    }
    if (!cues.empty()) next = std::min(next, cues.front().due + kGrace);
  }
  return next != kNever ? next : local_now() + kLookForCuesEvery;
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
