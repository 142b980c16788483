#include "app/program/backup_playout.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "os/net/os_clock.h"
#include "os/net/scheduling.h"

namespace lockstep {
namespace {

/// Longer than an ordinary wake-up takes.
constexpr Duration kGrace = 600us;
constexpr Duration kLookForCuesEvery = 10ms;
constexpr Duration kUsualWrite = 50us;

cpu_set_t allowed_processors() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  return allowed;
}

/// By the process's id, so that several edges on one machine spread out.
int choose_processor() {
  const cpu_set_t allowed = allowed_processors();
  std::vector<int> processors;
  for (int processor = 0; processor < CPU_SETSIZE; ++processor) {
    if (CPU_ISSET(processor, &allowed)) processors.push_back(processor);
  }
  return processors[static_cast<size_t>(getpid()) % processors.size()];
}

}  // namespace

BackupPlayout::Lane::Lane(BackupPlayout& backup, std::function<bool(const Cue&)> output)
    : backup_(backup), output_(std::move(output)) {
  static_assert(decltype(progress_)::is_always_lock_free);
  const std::scoped_lock lock(backup_.mutex_);
  backup_.lanes_.push_back(this);
}

BackupPlayout::Lane::~Lane() {
  const std::scoped_lock lock(backup_.mutex_);
  std::erase(backup_.lanes_, this);
}

std::vector<TakenCue> BackupPlayout::Lane::play(LocalTime now, std::vector<Cue> cues) {
  Progress before = progress_between_writes();
  if (before.taken() > collected_) return collect_taken();

  const Progress after{.lists = before.lists + 1};
  List& fresh = list_at(after);
  fresh.cues.clear();
  fresh.next_due = cues.empty() ? kNever : cues.front().due;
  for (Cue& cue : cues) fresh.cues.push_back({std::move(cue)});
  if (progress_.compare_exchange_strong(before, after)) {
    collected_ = 0;
    while (take_next(now)) {
    }
  }
  return collect_taken();
}

BackupPlayout::Lane::Progress BackupPlayout::Lane::progress_between_writes() const {
  Progress progress = progress_;
  for (; progress.is_writing(); progress = progress_) sleep_until(local_now() + kUsualWrite);
  return progress;
}

bool BackupPlayout::Lane::take_next(LocalTime time) {
  Progress progress = progress_;
  List& list = list_at(progress);
  if (progress.is_writing() || list.next_due.load() > time ||
      !progress_.compare_exchange_strong(progress, {progress.lists, progress.steps + 1})) {
    return false;
  }
  TakenCue& taken = list.cues[progress.taken()];
  taken.in_time = output_(taken.cue);
  const size_t next = progress.taken() + 1;
  list.next_due = next < list.cues.size() ? list.cues[next].cue.due : kNever;
  progress_ = {progress.lists, progress.steps + 2};
  return true;
}

std::vector<TakenCue> BackupPlayout::Lane::collect_taken() {
  const Progress progress = progress_between_writes();
  const std::span taken = std::span(list_at(progress).cues)
                              .first(progress.taken())
                              .subspan(std::exchange(collected_, progress.taken()));
  return {taken.begin(), taken.end()};
}

LocalTime BackupPlayout::Lane::overdue_at(LocalTime now) {
  const Progress progress = progress_;
  if (progress.is_writing()) return now + kGrace;
  const LocalTime due = list_at(progress).next_due;
  // A frame that is still on its way may come before one that is far off.
  return due < now + (2 * kLookForCuesEvery) ? due + kGrace : now + kLookForCuesEvery;
}

BackupPlayout::BackupPlayout(bool realtime)
    : processor_(choose_processor()),
      thread_([this, realtime](const std::stop_token& stop) { work(stop, realtime); }) {}

void BackupPlayout::keep_apart() const {
  cpu_set_t others = allowed_processors();
  CPU_CLR(processor_, &others);
  sched_setaffinity(0, sizeof others, &others);
}

LocalTime BackupPlayout::output_overdue() {
  const std::scoped_lock lock(mutex_);
  while (true) {
    // Oldest first, so that an early output has had a frame by the time that its deadline is told.
    const LocalTime now = local_now();
    std::pair<LocalTime, Lane*> first{now + (3 * kLookForCuesEvery), nullptr};
    for (Lane* lane : lanes_) first = std::min(first, {lane->overdue_at(now), lane});
    if (first.first > now) return first.first;
    first.second->take_next(now - kGrace);
  }
}

void BackupPlayout::work(const std::stop_token& stop, bool realtime) {
  pthread_setname_np(pthread_self(), "backup playout");
  tighten_timers();
  if (realtime) raise_priority(Priority::kPlayout);
  cpu_set_t own{};
  CPU_SET(processor_, &own);
  sched_setaffinity(0, sizeof own, &own);

  while (!stop.stop_requested()) sleep_until(output_overdue());
}

}  // namespace lockstep
