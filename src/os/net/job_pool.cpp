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
/// Jobs that take less of a processor are left to the caller, however they bunch, unless that would
/// hold a turn up for longer than this. The same work costs more on several threads.
constexpr double kLightLoad = 1. / 3;
constexpr Duration kLightShare = 4ms;
constexpr Duration kLoadRemembered = 250ms;

/// Where among the jobs thread `number` begins, from 0 to 1: at 0, 1/2, 1/4, 3/4, 1/8 and so on. So
/// the first few are evenly spread, however many they are.
double home_of(size_t number) {
  double home = 0;
  for (double step = 0.5; number > 0; number /= 2, step /= 2) home += number % 2 == 1 ? step : 0;
  return home;
}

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
  const Duration share = recent_work_ < kLightLoad * kLoadRemembered
                             ? kLightShare
                             : std::clamp(period / kPartsOfTurn, kLeastShare, kMostShare);
  job_ = &job;
  count_ = count;
  if (count > is_claimed_.size()) is_claimed_ = std::vector<std::atomic<bool>>(count);
  for (size_t at = 0; at < count; ++at) is_claimed_[at].store(false, std::memory_order_relaxed);
  unfinished_ = count + 1;
  unclaimed_ = count;

  Duration each{};
  size_t team = 1;
  for (int done = 1;; ++done) {
    const size_t left = unclaimed_;
    const Duration work_left = std::max(each, usual_job_) * static_cast<int>(left);
    while (team < left && work_left > share * static_cast<int>(team) && call(team - 1)) ++team;
    if (!run_one(0)) break;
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

size_t JobPool::claim_near(double home) {
  const auto first = static_cast<size_t>(home * static_cast<double>(count_));
  for (size_t tried = 0;; ++tried) {
    const size_t away = (tried + 1) / 2;
    const size_t job = (tried % 2 == 1 ? first + away : first + count_ - away) % count_;
    if (!is_claimed_[job] && !is_claimed_[job].exchange(true)) return job;
  }
}

bool JobPool::run_one(double home) {
  size_t left = unclaimed_;
  while (left > 0 && !unclaimed_.compare_exchange_weak(left, left - 1)) {
  }
  if (left == 0) return false;
  try {
    (*job_)(claim_near(home));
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
    worker.home = home_of(workers_.size());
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
  try {
    watchdog.emplace(alarm_);
  } catch (const std::system_error&) {
    // No job may run unwatched, so the other threads do them all.
    return;
  }
  for (worker.calls.wait(); !stop.stop_requested(); worker.calls.wait()) {
    worker.is_called = false;
    while (unclaimed_ > 0) {
      watchdog->check_in();
      run_one(worker.home);
    }
    watchdog->rest();
  }
}

}  // namespace lockstep
