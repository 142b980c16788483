#pragma once

#include <ctime>
#include <string>

#include "core/base/time.h"

namespace lockstep {

/// CLOCK_MONOTONIC_RAW, which no time daemon slews, and the time_suspended() that it leaves out.
LocalTime local_now();
/// Since the host booted.
Duration time_suspended();
/// Names this boot of the host, and so this run of local_now().
std::string boot_id();
/// The host's date.
UtcTime utc_now();

/// For how long the calling thread has had a core.
Duration thread_time();

/// The kernel has no timers on the raw clock, and a time daemon may slow the clock that they do
/// run on by a twelfth. Returns how long to sleep so as not to overshoot `remaining`; the caller
/// reads local_now() again on waking.
Duration safe_sleep(Duration remaining);

/// Never returns before `time`. How soon after depends on tighten_timers() and the scheduler.
void sleep_until(LocalTime time);

/// Stops the kernel from rounding up the calling thread's sleeps.
void tighten_timers();

timespec to_timespec(Duration span);
Duration from_timespec(const timespec& time);

}  // namespace lockstep
