#include "os/net/job_pool.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "os/net/os_clock.h"
#include "os/net/throttling.h"

namespace lockstep {
namespace {

constexpr double kProcessorsLeftFree = 2;
/// The host's own thread is full long before more would be of use.
constexpr double kMostThreadsByDefault = 16;
/// The jobs may take one part in so many of the time from turn to turn. The caller needs the rest.
constexpr int kPartsOfTurn = 4;
/// The least and the most work that a thread is woken for.
constexpr Duration kLeastShare = 250us;
constexpr Duration kMostShare = 2ms;
/// The same work costs more on more threads. So however the jobs bunch, no more are woken than
/// their lasting load keeps this busy, unless each would otherwise hold the turn up for longer than
/// this.
constexpr double kLoadOfEach = 1. / 3;
constexpr Duration kLongestShare = 4ms;
constexpr Duration kLoadRemembered = 250ms;

}  // namespace

size_t default_job_threads() {
  const double processors = std::min(static_cast<double>(usable_cores()), processor_quota());
  return static_cast<size_t>(
      std::clamp(processors - kProcessorsLeftFree, 1.0, kMostThreadsByDefault));
}

void JobPool::Semaphore::wait() { TEMP_FAILURE_RETRY(sem_wait(&semaphore_)); }

JobPool::JobPool(size_t threads, std::optional<Priority> priority, Watchdog& watchdog,
                 Watchdog::Alarm alarm)
    : most_threads_(threads), priority_(priority), watchdog_(watchdog), alarm_(alarm) {}

JobPool::~JobPool() {
  for (Worker& worker : workers_) {
    worker.thread.request_stop();
    worker.calls.post();
  }
}

void JobPool::run(size_t count, const Job& job, const std::function<void()>& between) {
  if (count == 0) return;
  const LocalTime began = local_now();
  const Duration period = std::min(began - std::exchange(last_began_, began), kLoadRemembered);
  recent_work_ -= from_seconds(to_seconds(recent_work_) * (1.0 * period / kLoadRemembered));
  const Duration share = std::clamp(period / kPartsOfTurn, kLeastShare, kMostShare);
  const auto is_too_much = [&](Duration work, size_t team) {
    const int threads = static_cast<int>(team);
    const bool are_busy = recent_work_ > threads * kLoadOfEach * kLoadRemembered;
    return work > threads * (are_busy ? share : kLongestShare);
  };
  job_ = &job;
  count_ = count;
  unfinished_ = count + 1;
  unclaimed_ = count;

  Duration each{};
  size_t team = 1;
  for (int done = 1;; ++done) {
    const size_t left = unclaimed_;
    const Duration work_left = std::max(each, usual_job_) * static_cast<int>(left);
    while (team < left && is_too_much(work_left, team) && call(team - 1)) ++team;
    if (!run_one()) break;
    between();
    each = (local_now() - began) / done;
  }
  usual_job_ += (std::min(each, kMostShare) - usual_job_) / 8;
  recent_work_ += each * static_cast<int>(count);

  if (--unfinished_ > 0) {
    // A worker that merely lacks a processor is not stuck, and only its own watchdog can tell.
    watchdog_.rest();
    finished_.wait();
    watchdog_.check_in();
  }
  if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
}

bool JobPool::run_one() {
  size_t left = unclaimed_;
  while (left > 0 && !unclaimed_.compare_exchange_weak(left, left - 1)) {
  }
  if (left == 0) return false;
  try {
    (*job_)(count_ - left);
  } catch (...) {
    const std::scoped_lock lock(failure_mutex_);
    failure_ = std::current_exception();
  }
  if (--unfinished_ == 0) finished_.post();
  return true;
}

bool JobPool::call(size_t number) {
  if (number == workers_.size()) {
    if (threads() >= most_threads_ || last_began_ < may_start_at_) return false;
    Worker& worker = workers_.emplace_back();
    try {
      worker.thread =
          std::jthread([this, &worker](const std::stop_token& stop) { work(stop, worker); });
    } catch (const std::system_error&) {
      workers_.pop_back();
      may_start_at_ = last_began_ + 1s;
      return false;
    }
  }
  if (Worker& worker = workers_[number]; !worker.is_called.exchange(true)) worker.calls.post();
  return true;
}

void JobPool::work(const std::stop_token& stop, Worker& worker) {
  pthread_setname_np(pthread_self(), "feeds");
  if (priority_) raise_priority(*priority_);
  std::optional<Watchdog> watchdog;
  for (worker.calls.wait(); !stop.stop_requested(); worker.calls.wait()) {
    worker.is_called = false;
    try {
      if (!watchdog) watchdog.emplace(alarm_);
    } catch (const std::system_error&) {
      // No job may run unwatched, so the other threads do them all for now.
      continue;
    }
    while (unclaimed_ > 0) {
      watchdog->check_in();
      run_one();
    }
    watchdog->rest();
  }
}

}  // namespace lockstep
