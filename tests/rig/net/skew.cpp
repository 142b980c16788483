// Preloaded into a node to give it a wrong oscillator (CLOCK_MONOTONIC_RAW) and a wrong date
// (CLOCK_REALTIME and socket time stamps). clocks.py writes the settings to the file that SKEW_FILE
// names. Absolute waits on CLOCK_REALTIME are not translated.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <time.h>

#include <cstdint>
#include <cstdlib>
#include <cstring>

namespace {
struct Setting {
  int64_t true_ns, shown_ns, true_date_ns, wall_offset_ns;
  double drift_ppm;
};
struct Settings {
  volatile int32_t current, oscillator_was_read;
  Setting slots[2];
};

Settings& settings() {
  static auto* all = (Settings*)mmap(nullptr, sizeof(Settings), PROT_READ | PROT_WRITE, MAP_SHARED,
                                     open(getenv("SKEW_FILE"), O_RDWR), 0);
  return *all;
}
int64_t to_ns(const timespec& t) { return t.tv_sec * 1'000'000'000LL + t.tv_nsec; }
timespec from_ns(int64_t ns) { return {ns / 1'000'000'000, ns % 1'000'000'000}; }

int64_t shown_date(
    int64_t true_ns) {  // a packet that came before a step keeps the date from before it
  int current = settings().current;
  return true_ns + settings()
                       .slots[current ^ (true_ns < settings().slots[current].true_date_ns)]
                       .wall_offset_ns;
}

void shift_stamps(msghdr* message) {
  for (cmsghdr* c = CMSG_FIRSTHDR(message); c; c = CMSG_NXTHDR(message, c))
    if (c->cmsg_level == SOL_SOCKET &&
        (c->cmsg_type == SCM_TIMESTAMPNS || c->cmsg_type == SCM_TIMESTAMPING ||
         c->cmsg_type == SCM_TIMESTAMP)) {
      timespec t;
      long unit = c->cmsg_type == SCM_TIMESTAMP ? 1000 : 1;
      memcpy(&t, CMSG_DATA(c), sizeof t);
      t = from_ns(shown_date(to_ns({t.tv_sec, t.tv_nsec * unit})));
      t.tv_nsec /= unit;
      memcpy(CMSG_DATA(c), &t, sizeof t);
    }
}
}  // namespace

#define REAL(name) static auto real = (decltype(&name))dlsym(RTLD_NEXT, #name)

int clock_gettime(clockid_t clock, timespec* t) {
  REAL(clock_gettime);
  int rc = real(clock, t);
  const Setting& s = settings().slots[settings().current];
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE || clock == CLOCK_TAI)
    *t = from_ns(to_ns(*t) + s.wall_offset_ns);
  if (clock == CLOCK_MONOTONIC_RAW) {
    int64_t since = to_ns(*t) - s.true_ns;
    *t = from_ns(s.shown_ns + since + int64_t(since * s.drift_ppm / 1e6));
    if (!settings().oscillator_was_read) settings().oscillator_was_read = 1;
  }
  return rc;
}

int gettimeofday(timeval* out, void*) {
  timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  *out = {t.tv_sec, t.tv_nsec / 1000};
  return 0;
}

time_t time(time_t* out) {
  timeval t;
  gettimeofday(&t, nullptr);
  return out ? *out = t.tv_sec : t.tv_sec;
}

ssize_t recvmsg(int fd, msghdr* message, int flags) {
  REAL(recvmsg);
  ssize_t size = real(fd, message, flags);
  if (size >= 0) shift_stamps(message);
  return size;
}

int recvmmsg(int fd, mmsghdr* messages, unsigned room, int flags, timespec* timeout) {
  REAL(recvmmsg);
  int count = real(fd, messages, room, flags, timeout);
  for (int i = 0; i < count; ++i) shift_stamps(&messages[i].msg_hdr);
  return count;
}
