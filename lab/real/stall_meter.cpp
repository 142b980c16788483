#include "lab/real/stall_meter.h"

#include <fmt/format.h>
#include <unistd.h>

#include <sstream>
#include <thread>

#include "lab/real/priority.h"
#include "os/net/os_clock.h"

namespace lockstep::lab {
namespace {

/// A virtual machine's host stalls its processors one at a time, so each gets a timer.
void watch_processor(int processor) {
  cpu_set_t only{};
  CPU_SET(processor, &only);
  sched_setaffinity(0, sizeof only, &only);
  raise_priority(kStallMeterPriority);
  // Each period begins where the last ended, so that a stall in the midst of a report counts too.
  for (LocalTime woke = local_now();;) {
    const LocalTime due = woke + kIdleTimerPeriod;
    std::this_thread::sleep_for(due - local_now());
    woke = local_now();
    if (woke - due <= 1ms) continue;
    const std::string line =
        fmt::format("{} {}\n", woke.time_since_epoch().count(), (woke - due).count());
    checked(write(STDOUT_FILENO, line.data(), line.size()), "cannot report a stall");
  }
}

}  // namespace

void add_stalls(const Stalls& stalls, Report& report) {
  report.extras["machine_stalls_over_2ms"] += static_cast<double>(stalls.over_2ms);
  report.extras["machine_stalls_over_8ms"] += static_cast<double>(stalls.over_8ms);
  double& worst = report.extras["machine_worst_stall_ms"];
  worst = std::max(worst, to_ms(stalls.worst));
}

StallMeter::StallMeter(std::function<void(LocalTime, Duration)> on_stall)
    : on_stall_(std::move(on_stall)),
      pipe_(std::bind_front(&StallMeter::note, this)),
      timer_({.words = {beside_this_program("lockstep-lab"), "idle-timer"},
              .output = pipe_.write_end()}) {}

void StallMeter::note(std::string_view line) {
  Duration::rep woke = 0;
  Duration::rep length = 0;
  std::istringstream(std::string(line)) >> woke >> length;
  const Duration stall{length};
  stalls_.over_2ms += stall > 2ms ? 1 : 0;
  stalls_.over_8ms += stall > 8ms ? 1 : 0;
  stalls_.worst = std::max(stalls_.worst, stall);
  on_stall_(LocalTime{Duration{woke}}, stall);
}

void run_idle_timer() {
  cpu_set_t allowed{};
  checked(sched_getaffinity(0, sizeof allowed, &allowed), "cannot list the processors");
  std::vector<std::jthread> timers;
  for (int processor = 0; processor < CPU_SETSIZE; ++processor) {
    if (CPU_ISSET(processor, &allowed)) timers.emplace_back(watch_processor, processor);
  }
}

}  // namespace lockstep::lab
