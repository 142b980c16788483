#pragma once

// Runs a turn's jobs on the calling thread, and on as many more as their work is worth.
//
// To wake a thread costs as much as a small job. So the caller begins alone, and wakes others only
// while what is left would take it too long. A thread starts when it is first needed, so a host
// with little to do has none. Any thread takes any job, so one that wakes late holds up nothing.

#include <semaphore.h>

#include <atomic>
#include <deque>
#include <exception>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "os/net/scheduling.h"
#include "os/net/watchdog.h"

namespace lockstep {

/// How many threads a host runs jobs on, unless its file says. It goes by the processors that the
/// process may use and by its quota, and leaves two for sending, playout and everything else.
size_t default_job_threads();

class JobPool {
 public:
  using Job = std::function<void(size_t)>;

  static constexpr size_t kMostThreads = 64;

  /// `threads` counts the caller's, which `watchdog` watches. The others run at `priority`, and
  /// raise `alarm` if a job is stuck.
  JobPool(size_t threads, std::optional<Priority> priority, Watchdog& watchdog,
          Watchdog::Alarm alarm);
  ~JobPool();
  JobPool(const JobPool&) = delete;
  JobPool& operator=(const JobPool&) = delete;

  /// Calls `job` once with each number below `count`, and returns when all have ended. It then
  /// throws what any of them threw. The calling thread runs `between` after each job of its own.
  void run(size_t count, const Job& job, const std::function<void()>& between);

  /// Those that have been started, and the caller's.
  [[nodiscard]] size_t threads() const { return workers_.size() + 1; }

 private:
  class Semaphore {
   public:
    Semaphore() { sem_init(&semaphore_, 0, 0); }
    ~Semaphore() { sem_destroy(&semaphore_); }
    Semaphore(const Semaphore&) = delete;
    Semaphore& operator=(const Semaphore&) = delete;

    void post() { sem_post(&semaphore_); }
    void wait();

   private:
    sem_t semaphore_{};
  };

  struct Worker {
    Semaphore calls;
    /// Keeps calls from piling up while it is slow to wake.
    std::atomic<bool> is_called = false;
    std::jthread thread;
  };

  /// Returns false if no job is left to begin.
  bool run_one();
  /// Returns false if there is no such worker, and none can be started.
  bool call(size_t number);
  void work(const std::stop_token& stop, Worker& worker);

  size_t most_threads_;
  std::optional<Priority> priority_;
  Watchdog& watchdog_;
  Watchdog::Alarm alarm_;

  LocalTime last_began_ = kLongAgo;
  Duration usual_job_{};
  /// Of all threads, fading with time.
  Duration recent_work_{};
  /// A host at its limit of tasks is not asked for a thread in every turn.
  LocalTime may_start_at_ = kLongAgo;

  const Job* job_ = nullptr;
  size_t count_ = 0;
  std::atomic<size_t> unclaimed_ = 0;
  /// The jobs that have not ended, and one more while the caller does not wait for them.
  std::atomic<size_t> unfinished_ = 0;
  Semaphore finished_;
  std::mutex failure_mutex_;
  std::exception_ptr failure_;
  std::deque<Worker> workers_;
};

}  // namespace lockstep
