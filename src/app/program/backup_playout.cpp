#include "app/program/backup_playout.h"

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

BackupPlayout::BackupPlayout(bool realtime)
    : thread_([this, realtime](const std::stop_token& stop) { work(stop, realtime); }) {}

BackupPlayout::Lane::Lane(BackupPlayout& backup, std::function<bool(const Cue&)> output)
    : backup_(backup), output_(std::move(output)) {
  const std::scoped_lock lock(backup_.mutex_);
  backup_.lanes_.push_back(this);
}

BackupPlayout::Lane::~Lane() {
  const std::scoped_lock lock(backup_.mutex_);
  std::erase(backup_.lanes_, this);
}

void BackupPlayout::Lane::lend(std::vector<Cue> cues) {
  backup_.busy_core_ = sched_getcpu();
  const std::scoped_lock lock(backup_.mutex_);
  cues_.swap(cues);
  lent_ = true;
}

std::vector<TakenCue> BackupPlayout::Lane::recall() {
  const std::scoped_lock lock(backup_.mutex_);
  lent_ = false;
  return std::exchange(taken_, {});
}

LocalTime BackupPlayout::output_overdue() {
  const std::scoped_lock lock(mutex_);
  const auto next_due = [](const Lane* lane) {
    return lane->cues_.empty() ? kNever : lane->cues_.front().due + kGrace;
  };
  // Oldest first, so that an early output has had a frame by the time that its deadline is told.
  while (!lanes_.empty()) {
    Lane& lane = *std::ranges::min(lanes_, {}, next_due);
    if (lane.cues_.empty()) break;
    if (local_now() < next_due(&lane)) return next_due(&lane);
    if (lane.lent_) lane.taken_.push_back({lane.cues_.front(), lane.output_(lane.cues_.front())});
    lane.cues_.erase(lane.cues_.begin());
  }
  return local_now() + kLookForCuesEvery;
}

void BackupPlayout::work(const std::stop_token& stop, bool realtime) {
  pthread_setname_np(pthread_self(), "backup playout");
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
