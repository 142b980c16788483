// Preloaded into a node, gives it the wrong oscillator and date described in the file $WRONG_CLOCK,
// which wrong_clock.py may change at any time. Unlike libfaketime it also moves the kernel's stamps
// on packets, as a real wrong date does.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <time.h>

typedef struct {
  int64_t true_ns, wrong_ns, true_date_ns, date_offset_ns;
  double drift_ppm;
} Setting;

// The writer fills the slot that is not current, and then switches.
typedef struct {
  int64_t current;
  Setting slots[2];
} Shared;

static const int64_t kSecond = 1000000000;

#define REAL(name)               \
  static __typeof__(name)* real; \
  if (!real) real = dlsym(RTLD_NEXT, #name)

static const volatile Shared* Settings(void) {
  static const volatile Shared* shared;
  if (!shared) {
    int file = open(getenv("WRONG_CLOCK"), O_RDONLY | O_CLOEXEC);
    shared = mmap(NULL, sizeof(Shared), PROT_READ, MAP_SHARED, file, 0);
  }
  return shared;
}

static Setting Current(void) { return Settings()->slots[Settings()->current]; }

static int64_t Nanoseconds(const struct timespec* time) {
  return time->tv_sec * kSecond + time->tv_nsec;
}

static void Shift(struct timespec* time, int64_t by_ns) {
  int64_t ns = Nanoseconds(time) + by_ns;
  *time = (struct timespec){ns / kSecond, ns % kSecond};
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  REAL(clock_gettime);
  int result = real(clock, time);
  Setting setting = Current();
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE || clock == CLOCK_TAI) {
    Shift(time, setting.date_offset_ns);
  }
  if (clock == CLOCK_MONOTONIC_RAW) {
    int64_t since = Nanoseconds(time) - setting.true_ns;
    Shift(time, setting.wrong_ns - setting.true_ns + (int64_t)(1e-6 * since * setting.drift_ppm));
  }
  return result;
}

int gettimeofday(struct timeval* out, void* zone) {
  (void)zone;
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  *out = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

time_t time(time_t* out) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return out ? *out = now.tv_sec : now.tv_sec;
}

// A deadline this large is a date, and not a time since boot.
int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                           const struct timespec* deadline) {
  REAL(pthread_cond_timedwait);
  struct timespec true_deadline = *deadline;
  if (deadline->tv_sec > kSecond / 2) Shift(&true_deadline, -Current().date_offset_ns);
  return real(condition, mutex, &true_deadline);
}

// A packet that came before a step keeps the date from before it.
static void ShiftStamp(struct timespec* stamp) {
  int64_t slot = Settings()->current;
  slot ^= Nanoseconds(stamp) < Settings()->slots[slot].true_date_ns;
  Shift(stamp, Settings()->slots[slot].date_offset_ns);
}

static void ShiftStamps(struct msghdr* message) {
  for (struct cmsghdr* c = CMSG_FIRSTHDR(message); c; c = CMSG_NXTHDR(message, c)) {
    int is_stamp = c->cmsg_type == SCM_TIMESTAMPNS || c->cmsg_type == SCM_TIMESTAMPING;
    if (c->cmsg_level == SOL_SOCKET && is_stamp) ShiftStamp((struct timespec*)CMSG_DATA(c));
  }
}

ssize_t recvmsg(int socket, struct msghdr* message, int flags) {
  REAL(recvmsg);
  ssize_t result = real(socket, message, flags);
  if (result >= 0) ShiftStamps(message);
  return result;
}

int recvmmsg(int socket, struct mmsghdr* messages, unsigned count, int flags,
             struct timespec* timeout) {
  REAL(recvmmsg);
  int result = real(socket, messages, count, flags, timeout);
  for (int i = 0; i < result; ++i) ShiftStamps(&messages[i].msg_hdr);
  return result;
}
