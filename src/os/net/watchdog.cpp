#include "os/net/watchdog.h"

#include <dlfcn.h>
#include <execinfo.h>
#include <fmt/core.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <span>
#include <utility>

#include "os/net/file_descriptor.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

/// The timer first runs out after this, which is longer than an idle thread sleeps.
constexpr Duration kFirstStep = 400ms;
constexpr Duration kStep = 50ms;
/// Setting the timer is a system call.
constexpr Duration kWindEvery = 50ms;
/// A thread that has gone to sleep, and has run for less than this in a step, has slept through it.
constexpr Duration kLongestWaking = 5ms;
constexpr Duration kLongestAlarm = 200ms;

constexpr size_t kMostCalls = 24;
/// With kMostCalls, few enough for a pipe to take the whole line at once.
constexpr size_t kLongestName = 120;
using StackText = std::array<char, 3600>;

/// How often the calling thread has gone to sleep.
long times_slept() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

/// Each call is its function's mangled name, if that is exported, and its offset in its file.
std::string_view describe_stack(StackText& text) {
  std::array<void*, kMostCalls> calls{};
  size_t size = 0;
  for (void* call : std::span(calls).first(backtrace(calls.data(), calls.size()))) {
    Dl_info place{};
    dladdr(call, &place);
    const std::string_view name = place.dli_sname != nullptr ? place.dli_sname : "";
    const auto offset = static_cast<char*>(call) - static_cast<char*>(place.dli_fbase);
    size = fmt::format_to_n(text.data() + size, text.size() - size, "{}{}[{:#x}]",
                            size > 0 ? " " : "", name.substr(0, kLongestName), offset)
               .out -
           text.data();
  }
  return {text.data(), size};
}

void unblock_signal() {
  sigset_t signals{};
  sigemptyset(&signals);
  sigaddset(&signals, SIGRTMIN);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

}  // namespace

Watchdog::Watchdog(Alarm alarm) : alarm_(alarm) {
  // The first call loads a library, which a signal handler must not do.
  void* caller = nullptr;
  backtrace(&caller, 1);

  struct sigaction action{};
  action.sa_sigaction = handle_signal;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  sigaction(SIGRTMIN, &action, nullptr);
  unblock_signal();

  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = SIGRTMIN;
  event.sigev_value.sival_ptr = this;
  event._sigev_un._tid = gettid();
  checked(timer_create(CLOCK_MONOTONIC, &event, &timer_), "cannot make a watchdog's timer");
}

Watchdog::~Watchdog() { timer_delete(timer_); }

void Watchdog::check_in() {
  const LocalTime now = local_now();
  if (now < wound_at_ + kWindEvery) return;
  wound_at_ = now;
  set_timer(kFirstStep, kStep);
  // The handler cannot run from here until the timer runs out.
  charged_ = {};
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

void Watchdog::rest() {
  set_timer({}, {});
  wound_at_ = kLongAgo;
}

#ifdef __x86_64__
// QEMU 7.2 enters a signal's handler with the stack misaligned.
[[gnu::force_align_arg_pointer]]
#endif
void Watchdog::handle_signal(int /*number*/, siginfo_t* info, void* /*context*/) {
  if (info->si_code != SI_TIMER) return;
  const int error = errno;
  static_cast<Watchdog*>(info->si_value.sival_ptr)->take_step();
  errno = error;
}

void Watchdog::take_step() {
  const Duration had_core = thread_time();
  const Duration ran = had_core - std::exchange(had_core_, had_core);
  const long sleeps = times_slept();
  const bool slept = std::exchange(sleeps_, sleeps) != sleeps && ran < kLongestWaking;
  // The timer is the kernel's, and runs on while a test's clock stands still.
  const LocalTime now = local_now();
  const LocalTime before = std::exchange(stepped_at_, now);
  if (charged_ == 0s) {
    charged_ = kFirstStep;
  } else {
    // A virtual machine's thread can be charged for the time that its processor was taken away.
    charged_ += std::min({slept ? kStep : ran, kStep, now - before});
  }
  if (charged_ < kLimit) return;

  // The alarm may block, as on a log that nobody reads. The timer's next signal then kills.
  set_timer(kLongestAlarm, {});
  std::signal(SIGRTMIN, SIG_DFL);
  unblock_signal();
  StackText text;
  alarm_(describe_stack(text));
}

void Watchdog::set_timer(Duration first, Duration every) const {
  const itimerspec times{.it_interval = to_timespec(every), .it_value = to_timespec(first)};
  timer_settime(timer_, 0, &times, nullptr);
}

}  // namespace lockstep
