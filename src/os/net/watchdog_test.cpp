#include "os/net/watchdog.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr int kStuck = 70;
constexpr Duration kTooLong = Watchdog::kLimit + 500ms;

void say_and_exit(std::string_view stack) {
  std::ignore = write(STDERR_FILENO, stack.data(), stack.size());
  // ThreadSanitizer's _exit() waits for a second, and the alarm has less.
  syscall(SYS_exit_group, kStuck);
}

void work_for(Duration span) {
  // In a lane, a thread works on while the clock stands still.
  const LocalTime end = local_now() + span;
  for (const Duration until = thread_time() + span; thread_time() < until || local_now() < end;) {
  }
}

/// Runs `work` on a thread that has checked in, and exits with 0 if it comes back.
template <class Work>
void watch(Work work, Watchdog::Alarm alarm = say_and_exit) {
  std::thread([&] {
    Watchdog watchdog(alarm);
    watchdog.check_in();
    work(watchdog);
    watchdog.check_in();
  }).join();
  _exit(0);
}

TEST(WatchdogDeathTest, AThreadThatSpinsIsStuckWithin2SecondsAndSaysWhere) {
  EXPECT_EXIT(watch([](Watchdog&) { work_for(2s); }), testing::ExitedWithCode(kStuck),
              R"(\[0x[0-9a-f]+\] .*\[0x[0-9a-f]+\])");
}

TEST(WatchdogDeathTest, SoIsOneThatWaitsForEver) {
  EXPECT_EXIT(watch([](Watchdog&) { std::this_thread::sleep_for(1h); }),
              testing::ExitedWithCode(kStuck), "nanosleep");
}

TEST(WatchdogDeathTest, AnAlarmThatBlocksStillEndsTheProcess) {
  EXPECT_EXIT(watch([](Watchdog&) { work_for(1h); },
                    [](std::string_view) { std::this_thread::sleep_for(1h); }),
              testing::KilledBySignal(SIGRTMIN), "");
}

TEST(WatchdogDeathTest, OneThatChecksInOrRestsIsNot) {
  const auto work = [](Watchdog& watchdog) {
    for (int turn = 0; turn < 5; ++turn, watchdog.check_in()) std::this_thread::sleep_for(500ms);
    watchdog.rest();
    std::this_thread::sleep_for(kTooLong);
  };
  EXPECT_EXIT(watch(work), testing::ExitedWithCode(0), "");
}

TEST(WatchdogDeathTest, NorIsAProcessThatIsPaused) {
  const auto work = [](Watchdog&) {
    if (fork() == 0) {
      kill(getppid(), SIGSTOP);
      std::this_thread::sleep_for(kTooLong);
      kill(getppid(), SIGCONT);
      _exit(0);
    }
    wait(nullptr);
  };
  EXPECT_EXIT(watch(work), testing::ExitedWithCode(0), "");
}

TEST(WatchdogDeathTest, NorAThreadThatIsStarved) {
  const auto work = [](Watchdog&) {
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    sched_setaffinity(0, sizeof one, &one);
    const LocalTime until = local_now() + kTooLong;
    const auto spin = [until] {
      while (local_now() < until) {
      }
    };
    const std::array rivals{std::jthread(spin), std::jthread(spin), std::jthread(spin)};
    spin();
  };
  EXPECT_EXIT(watch(work), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace lockstep
