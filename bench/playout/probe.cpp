// Notes each frame that an edge releases, as a line of a file in the folder LOCKSTEP_PROBE names.
// lateness.py reads them.

#include <fmt/format.h>
#include <poll.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>
#include <mutex>

#include "os/io/outputs.h"
#include "os/net/os_clock.h"

namespace lockstep {

int real_ppoll(pollfd* watched, nfds_t count, const timespec* timeout,
               const sigset_t* mask) asm("__real_ppoll");
int probed_ppoll(pollfd* watched, nfds_t count, const timespec* timeout,
                 const sigset_t* mask) asm("__wrap_ppoll");
void real_write(Outputs* outputs,
                const Release& release) asm("__real__ZN8lockstep7Outputs5writeERKNS_7ReleaseE");
void probed_write(Outputs* outputs,
                  const Release& release) asm("__wrap__ZN8lockstep7Outputs5writeERKNS_7ReleaseE");

namespace {

/// It stays kLongAgo in all but the edge's own thread.
LocalTime& woke_at() {
  thread_local LocalTime time = kLongAgo;
  return time;
}

void append(const std::string& line) {
  static std::mutex mutex;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
  static std::ofstream file(fmt::format("{}/{}", std::getenv("LOCKSTEP_PROBE"), getpid()));
  const std::scoped_lock lock(mutex);
  file << line;
}

}  // namespace

int probed_ppoll(pollfd* watched, nfds_t count, const timespec* timeout, const sigset_t* mask) {
  const int ready = real_ppoll(watched, count, timeout, mask);
  woke_at() = local_now();
  return ready;
}

void probed_write(Outputs* outputs, const Release& release) {
  const LocalTime began = local_now();
  real_write(outputs, release);
  const LocalTime ended = local_now();
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto after_due = [&](LocalTime time) {
    return to_ms(std::max(time, release.due) - release.due);
  };
  append(fmt::format("{} {} {} {} {:d} {:d} {}\n", to_seconds(release.due.time_since_epoch()),
                     after_due(woke_at()), after_due(began), after_due(ended), release.is_late,
                     woke_at() != kLongAgo, usage.ru_nvcsw));
}

}  // namespace lockstep
