#include "lab/real/agenda.h"

#include <atomic>
#include <csignal>

namespace lockstep::lab {
namespace {

std::atomic<bool> interrupted = false;

}  // namespace

Agenda::Agenda(const TrueClock& clock) : clock_(clock) {
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    std::signal(number, [](int) { interrupted = true; });
  }
}

void Agenda::at(TrueTime time, Task task) { tasks_.emplace(time, std::move(task)); }

void Agenda::every(Duration period, TrueTime from, const Task& task) {
  at(from, [=, this] {
    task();
    every(period, from + period, task);
  });
}

bool Agenda::run_until(TrueTime end) {
  while (!interrupted) {
    const TrueTime now = clock_.now();
    const TrueTime next = tasks_.empty() ? end : std::min(end, tasks_.begin()->first);
    if (now >= end) return true;
    if (now >= next) tasks_.extract(tasks_.begin()).mapped()();
    pipes_.visit_ready(std::min<Duration>(next - now, 100ms), [](LinePipe& pipe) { pipe.drain(); });
    if (now >= kMeasuredStart) longest_turn_ = std::max(longest_turn_, clock_.now() - now);
  }
  return false;
}

}  // namespace lockstep::lab
