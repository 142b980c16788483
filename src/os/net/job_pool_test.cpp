#include "os/net/job_pool.h"

#include <gmock/gmock.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <latch>

#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr int kStuck = 70;

void say_and_exit(std::string_view stack) {
  std::ignore = write(STDERR_FILENO, stack.data(), stack.size());
  // ThreadSanitizer's _exit() waits for a second, and the alarm has less.
  syscall(SYS_exit_group, kStuck);
}

struct WatchedPool {
  explicit WatchedPool(size_t threads) : pool(threads, std::nullopt, watchdog, say_and_exit) {}

  void run(size_t count, const JobPool::Job& job) {
    pool.run(count, job, [this] { ++own_jobs; });
  }
  /// The first of three jobs is slow, and the others meet, so one of them runs on another thread.
  void run_on_worker(const std::function<void()>& work) {
    std::latch both(2);
    run(3, [&, caller = gettid()](size_t job) {
      if (job == 0) return sleep_until(local_now() + 5ms);
      both.arrive_and_wait();
      if (gettid() != caller) work();
    });
  }

  Watchdog watchdog{say_and_exit};
  JobPool pool;
  size_t own_jobs = 0;
};

TEST(JobPool, RunsEachJobOnceAndReturnsOnlyWhenAllHaveEnded) {
  WatchedPool jobs(4);
  for (size_t turn = 0; turn < 200; ++turn) {
    std::vector<int> runs(turn % 40);
    jobs.run(runs.size(), [&](size_t job) {
      if ((job + turn) % 3 == 0) sleep_until(local_now() + 300us);
      ++runs[job];
    });
    ASSERT_THAT(runs, testing::Each(1));
  }
  EXPECT_THAT(jobs.pool.threads(), testing::AllOf(testing::Gt(1), testing::Le(4)));
}

TEST(JobPool, StartsNoThreadForOneJobHoweverSlow) {
  WatchedPool jobs(4);
  for (int turn = 0; turn < 5; ++turn) jobs.run(1, [](size_t) { sleep_until(local_now() + 5ms); });
  EXPECT_EQ(jobs.pool.threads(), 1);
  EXPECT_EQ(jobs.own_jobs, 5);
}

TEST(JobPool, NorIfItIsAllowedOnlyTheCallers) {
  WatchedPool jobs(1);
  jobs.run(10, [](size_t) { sleep_until(local_now() + 2ms); });
  EXPECT_EQ(jobs.pool.threads(), 1);
  EXPECT_EQ(jobs.own_jobs, 10);
}

TEST(JobPool, ThrowsWhatAWorkersJobThrewAndCarriesOn) {
  WatchedPool jobs(2);
  EXPECT_THROW(jobs.run_on_worker([] { throw std::range_error("job"); }), std::range_error);
  bool has_run = false;
  jobs.run_on_worker([&] { has_run = true; });
  EXPECT_TRUE(has_run);
}

TEST(JobPool, AWorkerThatWasRefusedATimerHelpsOnceItCanHaveOne) {
  WatchedPool jobs(2);
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_SIGPENDING, &usual), 0);
  const rlimit none{.rlim_cur = 0, .rlim_max = usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_SIGPENDING, &none), 0);
  jobs.run(4, [](size_t) { sleep_until(local_now() + 5ms); });
  ASSERT_EQ(setrlimit(RLIMIT_SIGPENDING, &usual), 0);
  EXPECT_EQ(jobs.pool.threads(), 2);

  bool has_run = false;
  jobs.run_on_worker([&] { has_run = true; });
  EXPECT_TRUE(has_run);
}

TEST(JobPool, ByDefaultAProcessWithOneProcessorHasOneThread) {
  std::jthread([] {
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    ASSERT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
    EXPECT_EQ(default_job_threads(), 1);
  }).join();
}

TEST(JobPoolDeathTest, AStuckWorkerEndsTheProcessAndSaysWhere) {
  EXPECT_EXIT(WatchedPool(2).run_on_worker([] { std::this_thread::sleep_for(1h); }),
              testing::ExitedWithCode(kStuck), "nanosleep");
}

}  // namespace
}  // namespace lockstep
