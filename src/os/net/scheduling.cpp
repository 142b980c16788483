#include "os/net/scheduling.h"

#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>

#include "os/net/os_clock.h"

namespace lockstep {
namespace {

/// The kernel's struct sched_attr, which glibc 2.36 does not declare.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t runtime_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

constexpr std::uint64_t kResetOnFork = 1;
/// A thread with a shorter slice than the running one takes the core as soon as it wakes.
constexpr Duration kShortSlice = 500us;

std::atomic<bool> realtime_allowed = true;

}  // namespace

void forgo_realtime() { realtime_allowed = false; }

bool raise_priority(Priority priority, Inherited inherited, pid_t other) {
  const bool resets = inherited == Inherited::kNo;
  tighten_timers();
  const sched_param parameters{.sched_priority = static_cast<int>(priority)};
  if (realtime_allowed && sched_setscheduler(other, SCHED_FIFO | (resets ? SCHED_RESET_ON_FORK : 0),
                                             &parameters) == 0) {
    return true;
  }
  const SchedulingAttributes attributes{.flags = resets ? kResetOnFork : 0,
                                        .nice = getpriority(PRIO_PROCESS, 0),
                                        .runtime_ns = kShortSlice.count()};
  syscall(SYS_sched_setattr, other, &attributes, 0);
  return false;
}

size_t usable_cores() {
  cpu_set_t cores{};
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

bool lock_memory() {
  // Under a finite limit, locking would make some later allocation fail.
  const rlimit unlimited{.rlim_cur = RLIM_INFINITY, .rlim_max = RLIM_INFINITY};
  return setrlimit(RLIMIT_MEMLOCK, &unlimited) == 0 &&
         mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT) == 0;
}

}  // namespace lockstep
