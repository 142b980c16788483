#include "app/program/backup_playout.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <utility>

#include "os/net/os_clock.h"
#include "os/net/scheduling.h"

namespace lockstep {
namespace {

/// Longer than an ordinary wake-up takes.
constexpr Duration kGrace = 600us;
constexpr Duration kLookForCuesEvery = 10ms;
/// So many write 64 keyframes of 25 Mbps feeds inside the window, with offload.
constexpr size_t kMostThreads = 8;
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

bool BackupPlayout::Lane::take_next(LocalTime time, Duration queued_for) {
  Progress progress = progress_;
  List& list = list_at(progress);
  if (progress.is_writing() || list.next_due.load() > time ||
      !progress_.compare_exchange_strong(progress, {progress.lists, progress.steps + 1})) {
    return false;
  }
  TakenCue& taken = list.cues[progress.taken()];
  const LocalTime began = local_now();
  taken.in_time = output_(taken.cue);
  taken.was_queued =
      !taken.in_time && began > taken.cue.latest && began - queued_for <= taken.cue.latest;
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

std::optional<LocalTime> BackupPlayout::Lane::next_due() {
  const Progress progress = progress_;
  if (progress.is_writing()) return std::nullopt;
  return list_at(progress).next_due.load();
}

BackupPlayout::BackupPlayout(bool realtime) : processor_(choose_processor()) {
  sem_init(&spare_wanted_, 0, 0);
  // The edge's own thread and the backup have a processor each.
  for (size_t threads = 2; threads < std::min(usable_cores(), kMostThreads); ++threads) {
    spares_.emplace_back([this, realtime](const std::stop_token& stop) { help(stop, realtime); });
  }
  thread_ = std::jthread([this, realtime](const std::stop_token& stop) { work(stop, realtime); });
}

BackupPlayout::~BackupPlayout() {
  dismiss();
  sem_destroy(&spare_wanted_);
}

void BackupPlayout::dismiss() {
  thread_ = {};
  // Any spare may take any waking, so all must have been told to stop before the first is woken.
  for (std::jthread& spare : spares_) spare.request_stop();
  for (size_t woken = 0; woken < spares_.size(); ++woken) sem_post(&spare_wanted_);
  spares_.clear();
}

void BackupPlayout::keep_apart() const {
  cpu_set_t others = allowed_processors();
  CPU_CLR(processor_, &others);
  sched_setaffinity(0, sizeof others, &others);
}

// It needs no lock, since only the calling thread changes the list of lanes.
void BackupPlayout::output_due() { output_overdue(0ns); }

LocalTime BackupPlayout::output_overdue(Duration grace) {
  // Processor time, so that a stall of the host in the middle of a write does not count as ours.
  std::optional<Duration> writing_since;
  while (true) {
    // Oldest first, so that an early output has had a frame by the time that its deadline is told.
    const LocalTime now = local_now();
    std::pair<LocalTime, Lane*> first{kNever, nullptr};
    bool is_any_writing = false;
    size_t overdue = 0;
    for (Lane* lane : lanes_) {
      const std::optional<LocalTime> due = lane->next_due();
      is_any_writing = is_any_writing || !due;
      first = std::min(first, {due.value_or(kNever), lane});
      if (due && *due <= now - kGrace) ++overdue;
    }
    const auto [due, lane] = first;
    if (due > now - grace) {
      // A frame that is still on its way may come before one that is far off.
      const LocalTime next =
          due < now + (2 * kLookForCuesEvery) ? due + grace : now + kLookForCuesEvery;
      return is_any_writing ? std::min(next, now + kGrace) : next;
    }
    if (overdue > 1) wake_spare();
    const Duration used = lanes_.size() > 1 ? thread_time() : 0ns;
    writing_since = writing_since.value_or(used);
    lane->take_next(now - grace, used - *writing_since);
  }
}

void BackupPlayout::wake_spare() {
  // Wakings must not pile up while every spare is at work, or if there is none.
  int unanswered = 0;
  sem_getvalue(&spare_wanted_, &unanswered);
  if (unanswered == 0) sem_post(&spare_wanted_);
}

void BackupPlayout::help(const std::stop_token& stop, bool realtime) {
  pthread_setname_np(pthread_self(), "spare playout");
  if (realtime) raise_priority(Priority::kPlayout);
  while (TEMP_FAILURE_RETRY(sem_wait(&spare_wanted_)) == 0 && !stop.stop_requested()) {
    const std::shared_lock lock(mutex_);
    output_overdue(0ns);
  }
}

void BackupPlayout::work(const std::stop_token& stop, bool realtime) {
  pthread_setname_np(pthread_self(), "backup playout");
  tighten_timers();
  if (realtime) raise_priority(Priority::kPlayout);
  cpu_set_t own{};
  CPU_SET(processor_, &own);
  sched_setaffinity(0, sizeof own, &own);

  while (!stop.stop_requested()) {
    std::shared_lock lock(mutex_);
    const LocalTime next = output_overdue(kGrace);
    lock.unlock();
    sleep_until(next);
  }
}

}  // namespace lockstep
