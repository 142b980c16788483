#include "os/net/os_clock.h"

#include <sys/prctl.h>

namespace lockstep {
namespace {

/// Even at the greatest slew, a sleep this short overshoots by under 1 ms.
constexpr Duration kShortSleep = 11ms;

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return from_timespec(time);
}

}  // namespace

LocalTime local_now() { return LocalTime{read_clock(CLOCK_MONOTONIC_RAW)}; }

UtcTime utc_now() { return UtcTime{read_clock(CLOCK_REALTIME)}; }

Duration safe_sleep(Duration remaining) {
  return remaining <= kShortSleep ? remaining : remaining - (remaining / 10);
}

void sleep_until(LocalTime time) {
  for (LocalTime now = local_now(); now < time; now = local_now()) {
    const timespec nap = to_timespec(safe_sleep(time - now));
    nanosleep(&nap, nullptr);
  }
}

void tighten_timers() { prctl(PR_SET_TIMERSLACK, 1UL); }

timespec to_timespec(Duration span) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(span);
  return {.tv_sec = seconds.count(), .tv_nsec = (span - seconds).count()};
}

Duration from_timespec(const timespec& time) {
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

}  // namespace lockstep
