// Preloaded into a process, this puts its clocks, its waits and the kernel's stamps on its packets
// on the SteadyClock that lab/lane keeps. Clocks of processor time stay true.
//
// The steady clock is never faster than the host's. So each wait asks the kernel for the time that
// is left, and asks again if the clock stood still meanwhile.

#include <fcntl.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/select.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>

#include "lab/preload/original.h"
#include "lab/preload/shared_clock.h"
#include "lab/preload/steady_clock.h"

namespace lockstep::lab::preload {
namespace {

constexpr std::int64_t kMicrosecond = 1000;
constexpr std::int64_t kMillisecond = 1'000'000;
/// So that a thread which is due in a moment does not spin while the clock stands still.
constexpr std::int64_t kShortestRetry = 50 * kMicrosecond;

std::int64_t host_reading(clockid_t clock) {
  timespec time{};
  original<::clock_gettime>("clock_gettime")(clock, &time);
  return count(time);
}

std::atomic<const SteadyClock*> mapped_clock;
/// How far this process's time namespace is ahead of the lane's. The rig uses whole seconds.
std::atomic<std::int64_t> namespace_offset;

/// Other libraries' constructors read the time, so the first reading maps the file. It is null
/// without the variable, as while a sanitizer starts.
const SteadyClock* steady_clock() {
  if (const SteadyClock* clock = mapped_clock) return clock;
  const char* path = std::getenv(kSteadyClockVariable);
  if (path == nullptr) return nullptr;
  const int file = open(path, O_RDONLY | O_CLOEXEC);
  void* mapping = mmap(nullptr, sizeof(SteadyClock), PROT_READ, MAP_SHARED, file, 0);
  if (mapping == MAP_FAILED) {
    // On the true clock it would disagree with the test's other processes.
    std::perror(path);
    _exit(EXIT_FAILURE);
  }
  close(file);
  const auto* clock = static_cast<const SteadyClock*>(mapping);
  const std::int64_t ahead = clock->origins[CLOCK_REALTIME] - clock->origins[CLOCK_MONOTONIC_RAW] -
                             date_over_oscillator(host_reading);
  namespace_offset = (ahead + (ahead < 0 ? -kSecond : kSecond) / 2) / kSecond * kSecond;
  return mapped_clock = clock;
}

/// A process may later lose its environment, its descriptors or its sight of the file.
[[gnu::constructor]] void map_clock_file() { steady_clock(); }

std::int64_t origin(const SteadyClock& steady, clockid_t clock) {
  const bool is_a_date = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE ||
                         clock == CLOCK_REALTIME_ALARM || clock == CLOCK_TAI;
  return steady.origins[clock] + (is_a_date ? 0 : namespace_offset.load());
}

bool counts_time(clockid_t clock) {
  return clock >= 0 && clock <= CLOCK_TAI && clock != CLOCK_PROCESS_CPUTIME_ID &&
         clock != CLOCK_THREAD_CPUTIME_ID;
}

std::int64_t reading(clockid_t clock) {
  const SteadyClock* steady = steady_clock();
  if (steady == nullptr) return host_reading(clock);
  return origin(*steady, clock) + steady->now([steady] {
    return host_reading(CLOCK_MONOTONIC_RAW) - origin(*steady, CLOCK_MONOTONIC_RAW);
  });
}

void steady_stamp(msghdr& message) {
  const SteadyClock* steady = steady_clock();
  if (steady == nullptr) return;
  restamp(message, [steady](std::int64_t stamp) {
    const std::int64_t host =
        stamp - date_over_oscillator(host_reading) - origin(*steady, CLOCK_MONOTONIC_RAW);
    return std::min(origin(*steady, CLOCK_REALTIME) + steady->reading_at(host),
                    reading(CLOCK_REALTIME));
  });
}

class Deadline {
 public:
  Deadline(clockid_t clock, const timespec& time) : clock_(clock), end_(count(time)) {}
  explicit Deadline(const timespec& time)
      : Deadline(is_date(time) ? CLOCK_REALTIME : CLOCK_MONOTONIC, time) {}
  static Deadline in(std::int64_t span) {
    return {CLOCK_MONOTONIC, split(reading(CLOCK_MONOTONIC) + span)};
  }

  [[nodiscard]] std::int64_t left() const {
    return std::max<std::int64_t>(end_ - reading(clock_), 0);
  }
  /// For the kernel, on the host's clock of the same kind.
  [[nodiscard]] timespec on_host(const timespec& span) const {
    return split(host_reading(clock_) + count(span));
  }
  [[nodiscard]] timespec on_host() const { return on_host(split(next_try())); }

  /// Calls `wait` with a span, until the time has come or `timed_out` denies its result.
  auto await(const auto& wait, const auto& timed_out) const {
    auto result = wait(split(left()));
    while (timed_out(result) && left() > 0) result = wait(split(next_try()));
    return result;
  }

  [[nodiscard]] std::int64_t next_try() const {
    const std::int64_t span = left();
    return span == 0 ? 0 : std::max(span, kShortestRetry);
  }

 private:
  clockid_t clock_;
  std::int64_t end_;
};

/// Not inlined, since a function that keeps a Deadline on its stack makes no tail call.
[[gnu::noinline]] timespec on_host(const timespec& time) { return Deadline(time).on_host(); }

bool is_zero(int result) { return result == 0; }
auto fails_with(int error) {
  return [error](long result) { return result < 0 && errno == error; };
}

/// A socket's SO_RCVTIMEO is a timer of the kernel's. If it rang early, `receive` is tried again.
ssize_t receive_patiently(int socket, int flags, const auto& receive) {
  if ((flags & MSG_DONTWAIT) != 0) return receive();
  const std::int64_t began = reading(CLOCK_MONOTONIC);
  const ssize_t size = receive();
  if (size >= 0 || errno != EAGAIN) return size;
  timeval patience{};
  socklen_t length = sizeof patience;
  getsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &patience, &length);
  const std::int64_t span = count({patience.tv_sec, patience.tv_usec * kMicrosecond});
  if (span == 0 || (fcntl(socket, F_GETFL) & O_NONBLOCK) != 0) return size;
  const timespec left = split(Deadline(CLOCK_MONOTONIC, split(began + span)).left());
  pollfd file{.fd = socket, .events = POLLIN};
  return ppoll(&file, 1, &left, nullptr) > 0 ? receive() : size;
}

}  // namespace

// The C library's headers give the parameters reserved names, and some functions too.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  if (!counts_time(clock)) return original<::clock_gettime>("clock_gettime")(clock, time);
  *time = split(reading(clock));
  return 0;
}

int gettimeofday(timeval* time, void* /*zone*/) noexcept {
  const timespec now = split(reading(CLOCK_REALTIME));
  *time = {now.tv_sec, now.tv_nsec / kMicrosecond};
  return 0;
}

time_t time(time_t* result) noexcept {
  const time_t now = reading(CLOCK_REALTIME) / kSecond;
  if (result != nullptr) *result = now;
  return now;
}

int clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* left) {
  const auto nap = original<::clock_nanosleep>("clock_nanosleep");
  if (!counts_time(clock)) return nap(clock, flags, time, left);
  const bool is_absolute = (flags & TIMER_ABSTIME) != 0;
  const Deadline end = is_absolute ? Deadline(clock, *time) : Deadline::in(count(*time));
  const int error =
      end.await([&](timespec span) { return nap(CLOCK_MONOTONIC, 0, &span, nullptr); }, is_zero);
  if (error == EINTR && left != nullptr && !is_absolute) *left = split(end.left());
  return error;
}

int nanosleep(const timespec* span, timespec* left) {
  const int error = clock_nanosleep(CLOCK_MONOTONIC, 0, span, left);
  if (error != 0) errno = error;
  return error == 0 ? 0 : -1;
}

int usleep(useconds_t microseconds) {
  const timespec span = split(microseconds * kMicrosecond);
  return nanosleep(&span, nullptr);
}

unsigned sleep(unsigned seconds) {
  timespec span{.tv_sec = seconds};
  return nanosleep(&span, &span) == 0 ? 0 : span.tv_sec;
}

int ppoll(pollfd* files, nfds_t size, const timespec* patience, const sigset_t* signals) {
  const auto wait = original<::ppoll>("ppoll");
  if (patience == nullptr) return wait(files, size, patience, signals);
  return Deadline::in(count(*patience))
      .await([&](timespec span) { return wait(files, size, &span, signals); }, is_zero);
}

int poll(pollfd* files, nfds_t size, int milliseconds) {
  if (milliseconds <= 0) return original<::poll>("poll")(files, size, milliseconds);
  const timespec patience = split(milliseconds * kMillisecond);
  return ppoll(files, size, &patience, nullptr);
}

/// Debian's programs are built to call this in the place of poll().
int __poll_chk(pollfd* files, nfds_t size, int milliseconds, size_t /*room*/) {
  return poll(files, size, milliseconds);
}

int pselect(int size, fd_set* reads, fd_set* writes, fd_set* errors, const timespec* patience,
            const sigset_t* signals) {
  const auto wait = original<::pselect>("pselect");
  if (patience == nullptr || size < 0 || size > FD_SETSIZE) {
    return wait(size, reads, writes, errors, patience, signals);
  }
  // A wait that times out empties the sets. A caller may have made them no larger than it needs.
  const std::array sets{reads, writes, errors};
  const size_t bytes = (size + NFDBITS - 1) / NFDBITS * sizeof(fd_mask);
  std::array<fd_set, 3> asked{};
  for (size_t i = 0; i < sets.size(); ++i) {
    if (sets[i] != nullptr) std::memcpy(&asked[i], sets[i], bytes);
  }
  const auto wait_anew = [&](timespec span) {
    for (size_t i = 0; i < sets.size(); ++i) {
      if (sets[i] != nullptr) std::memcpy(sets[i], &asked[i], bytes);
    }
    return wait(size, reads, writes, errors, &span, signals);
  };
  return Deadline::in(count(*patience)).await(wait_anew, is_zero);
}

int select(int size, fd_set* reads, fd_set* writes, fd_set* errors, timeval* patience) {
  if (patience == nullptr) return pselect(size, reads, writes, errors, nullptr, nullptr);
  const timespec span{patience->tv_sec, patience->tv_usec * kMicrosecond};
  const Deadline end = Deadline::in(count(span));
  const int ready = pselect(size, reads, writes, errors, &span, nullptr);
  const timespec left = split(end.left());
  *patience = {left.tv_sec, left.tv_nsec / kMicrosecond};
  return ready;
}

int epoll_pwait(int set, epoll_event* events, int room, int milliseconds, const sigset_t* signals) {
  const auto wait = original<::epoll_pwait>("epoll_pwait");
  if (milliseconds <= 0) return wait(set, events, room, milliseconds, signals);
  const auto wait_for = [&](timespec span) {
    return wait(set, events, room, (count(span) + kMillisecond - 1) / kMillisecond, signals);
  };
  return Deadline::in(milliseconds * kMillisecond).await(wait_for, is_zero);
}

int epoll_wait(int set, epoll_event* events, int room, int milliseconds) {
  return epoll_pwait(set, events, room, milliseconds, nullptr);
}

int sigtimedwait(const sigset_t* signals, siginfo_t* details, const timespec* patience) {
  const auto wait = original<::sigtimedwait>("sigtimedwait");
  if (patience == nullptr) return wait(signals, details, patience);
  return Deadline::in(count(*patience))
      .await([&](timespec span) { return wait(signals, details, &span); }, fails_with(EAGAIN));
}

/// A wait that ends early passes for a spurious waking. It cannot be made again here, since the
/// condition may have been signalled as it ended.
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const timespec* time) {
  const Deadline end(clock, *time);
  const timespec host = end.on_host();
  const int error =
      original<::pthread_cond_clockwait>("pthread_cond_clockwait")(condition, mutex, clock, &host);
  return error == ETIMEDOUT && end.left() > 0 ? 0 : error;
}

/// This must end in a tail call: ThreadSanitizer ignores libsrt's locks by who has called. So it
/// may time out early. Its users here, libsrt, ffmpeg and Chromium, then read the clock and wait
/// anew.
int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                           const timespec* time) {
  [[gnu::tls_model("initial-exec")]] thread_local timespec host;
  host = on_host(*time);
  return original<::pthread_cond_timedwait>("pthread_cond_timedwait")(condition, mutex, &host);
}

int pthread_mutex_clocklock(pthread_mutex_t* mutex, clockid_t clock,
                            const timespec* time) noexcept {
  const Deadline end(clock, *time);
  const auto lock = [&](timespec span) {
    const timespec host = end.on_host(span);
    return original<::pthread_mutex_clocklock>("pthread_mutex_clocklock")(mutex, clock, &host);
  };
  return end.await(lock, [](int error) { return error == ETIMEDOUT; });
}

/// ThreadSanitizer knows this one and not the one above, so it is passed on as itself.
int pthread_mutex_timedlock(pthread_mutex_t* mutex, const timespec* date) noexcept {
  const Deadline end(CLOCK_REALTIME, *date);
  const auto lock = [&](timespec span) {
    const timespec host = end.on_host(span);
    return original<::pthread_mutex_timedlock>("pthread_mutex_timedlock")(mutex, &host);
  };
  return end.await(lock, [](int error) { return error == ETIMEDOUT; });
}

int sem_clockwait(sem_t* semaphore, clockid_t clock, const timespec* time) {
  const Deadline end(clock, *time);
  const auto wait = [&](timespec span) {
    const timespec host = end.on_host(span);
    return original<::sem_clockwait>("sem_clockwait")(semaphore, clock, &host);
  };
  return end.await(wait, fails_with(ETIMEDOUT));
}

int sem_timedwait(sem_t* semaphore, const timespec* date) {
  const Deadline end(CLOCK_REALTIME, *date);
  const auto wait = [&](timespec span) {
    const timespec host = end.on_host(span);
    return original<::sem_timedwait>("sem_timedwait")(semaphore, &host);
  };
  return end.await(wait, fails_with(ETIMEDOUT));
}

/// The timer may ring early. Its users here, Asio and Chromium, then read the clock and set it
/// anew.
int timerfd_settime(int timer, int flags, const itimerspec* setting, itimerspec* old) noexcept {
  itimerspec host = *setting;
  if ((flags & TFD_TIMER_ABSTIME) != 0 && count(host.it_value) > 0) {
    host.it_value = on_host(host.it_value);
  }
  return original<::timerfd_settime>("timerfd_settime")(timer, flags, &host, old);
}

/// std::future and std::counting_semaphore wait for a futex by way of this.
// NOLINTNEXTLINE(modernize-avoid-variadic-functions)
long syscall(long number, ...) noexcept {
  std::array<long, 6> words{};
  va_list list;
  va_start(list, number);
  for (long& word : words) word = va_arg(list, long);
  va_end(list);
  const auto call = [&](auto fourth) {
    return original<::syscall>("syscall")(number, words[0], words[1], words[2], fourth, words[4],
                                          words[5]);
  };
  const int operation = static_cast<int>(words[1]) & FUTEX_CMD_MASK;
  const auto* time = std::bit_cast<const timespec*>(words[3]);
  if (number != SYS_futex || time == nullptr) return call(words[3]);
  if (operation == FUTEX_WAIT) {
    return Deadline::in(count(*time))
        .await([&](timespec span) { return call(&span); }, fails_with(ETIMEDOUT));
  }
  if (operation != FUTEX_WAIT_BITSET) return call(words[3]);
  const Deadline end((words[1] & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC,
                     *time);
  const auto wait = [&](timespec span) {
    const timespec host = end.on_host(span);
    return call(&host);
  };
  return end.await(wait, fails_with(ETIMEDOUT));
}

ssize_t recv(int socket, void* bytes, size_t room, int flags) {
  return receive_patiently(socket, flags,
                           [&] { return original<::recv>("recv")(socket, bytes, room, flags); });
}

ssize_t recvmsg(int socket, msghdr* message, int flags) {
  const ssize_t size = receive_patiently(
      socket, flags, [&] { return original<::recvmsg>("recvmsg")(socket, message, flags); });
  if (size >= 0) steady_stamp(*message);
  return size;
}

int recvmmsg(int socket, mmsghdr* messages, unsigned room, int flags, timespec* patience) {
  const int received = original<::recvmmsg>("recvmmsg")(socket, messages, room, flags, patience);
  for (int i = 0; i < received; ++i) steady_stamp(messages[i].msg_hdr);
  return received;
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace lockstep::lab::preload
