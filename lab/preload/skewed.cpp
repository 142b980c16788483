// Preloaded into a process, this gives it the wrong clocks that a machine of its own would have:
// the oscillator (CLOCK_MONOTONIC_RAW), the date (CLOCK_REALTIME), the kernel's stamps on received
// packets, and deadlines given as dates. CLOCK_MONOTONIC and the timers that run on it stay true,
// as under a time daemon, so they disagree with the oscillator just as they do on a real host.

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <ctime>

#include "lab/preload/original.h"
#include "lab/preload/shared_clock.h"

namespace lockstep::lab::preload {
namespace {

// Null until the library's constructor has run, and without the variable.
const SharedClock* shared_clock = nullptr;

[[gnu::constructor]] void map_clock_file() {
  const char* path = std::getenv(kClockFileVariable);
  if (path == nullptr) return;
  const int file = open(path, O_RDONLY | O_CLOEXEC);
  void* mapping = mmap(nullptr, sizeof(SharedClock), PROT_READ, MAP_SHARED, file, 0);
  if (mapping == MAP_FAILED) {
    // Running on with true clocks would flatter every result.
    std::perror(path);
    _exit(EXIT_FAILURE);
  }
  close(file);
  shared_clock = static_cast<const SharedClock*>(mapping);
}

std::int64_t host_reading(clockid_t clock) {
  timespec time{};
  original<::clock_gettime>("clock_gettime")(clock, &time);
  return count(time);
}

std::int64_t host_date_over_oscillator() { return date_over_oscillator(host_reading); }

timespec host_deadline(const timespec& deadline) {
  if (shared_clock == nullptr || !is_date(deadline)) return deadline;
  return split(shared_clock->load().date.host_at(count(deadline)) + host_date_over_oscillator());
}

void skew_stamp(msghdr& message) {
  if (shared_clock == nullptr) return;
  restamp(message, [](std::int64_t stamp) {
    return shared_clock->load().date.reading_at(stamp - host_date_over_oscillator());
  });
}

}  // namespace

// The C library's headers give the parameters reserved names.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const bool wants_date = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE;
  if (shared_clock == nullptr || !(wants_date || clock == CLOCK_MONOTONIC_RAW)) {
    return original<::clock_gettime>("clock_gettime")(clock, time);
  }
  const ClockLines lines = shared_clock->load();
  *time = split(
      (wants_date ? lines.date : lines.oscillator).reading_at(host_reading(CLOCK_MONOTONIC_RAW)));
  return 0;
}

int gettimeofday(timeval* time, void* /*zone*/) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  *time = {now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

time_t time(time_t* result) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (result != nullptr) *result = now.tv_sec;
  return now.tv_sec;
}

ssize_t recvmsg(int socket, msghdr* message, int flags) {
  const ssize_t size = original<::recvmsg>("recvmsg")(socket, message, flags);
  if (size >= 0) skew_stamp(*message);
  return size;
}

int recvmmsg(int socket, mmsghdr* messages, unsigned room, int flags, timespec* timeout) {
  const int received = original<::recvmmsg>("recvmmsg")(socket, messages, room, flags, timeout);
  for (int i = 0; i < received; ++i) skew_stamp(messages[i].msg_hdr);
  return received;
}

int clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* left) {
  const timespec host = (flags & TIMER_ABSTIME) != 0 ? host_deadline(*time) : *time;
  return original<::clock_nanosleep>("clock_nanosleep")(clock, flags, &host, left);
}

int timerfd_settime(int timer, int flags, const itimerspec* setting, itimerspec* old) noexcept {
  itimerspec host = *setting;
  if ((flags & TFD_TIMER_ABSTIME) != 0) host.it_value = host_deadline(host.it_value);
  return original<::timerfd_settime>("timerfd_settime")(timer, flags, &host, old);
}

int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                           const timespec* deadline) {
  const timespec host = host_deadline(*deadline);
  return original<::pthread_cond_timedwait>("pthread_cond_timedwait")(condition, mutex, &host);
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace lockstep::lab::preload
