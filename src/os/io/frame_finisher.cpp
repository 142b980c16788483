#include "os/io/frame_finisher.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "os/net/scheduling.h"

/// glibc's clone(), under the name that sanitizers leave alone. They would take it for a fork().
// NOLINTNEXTLINE(bugprone-reserved-identifier,cert-dcl*,readability-identifier-naming)
extern "C" int __clone(int (*)(void*), void* stack, int flags, void* argument, ...);

namespace lockstep::io {
namespace {

constexpr size_t kStackBytes = 64 << 10;
/// Together a tenth of a second. A node that is started again at once plays later than that.
constexpr timespec kWaitForRoom{.tv_nsec = 250'000};
constexpr int kMostWaits = 400;

}  // namespace

// It borrows the thread-local storage of the thread that started it, so it makes only raw calls.
[[gnu::no_sanitize("address", "thread", "undefined")]] int FrameFinisher::stand_by(void* orders) {
  const auto& [socket, lifeline, watched] = *static_cast<const Orders*>(orders);
  const int low = socket < lifeline ? socket : lifeline;
  const int high = socket < lifeline ? lifeline : socket;
  // It must not keep the node's ports and files open.
  if (syscall(SYS_close_range, high + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) return 1;
  if (low + 1 < high) syscall(SYS_close_range, low + 1, high - 1, 0);
  if (low > 0) syscall(SYS_close_range, 0, low - 1, 0);
  // So that whatever ends the node, by its name or its group, passes this by.
  const std::uint64_t all_signals = ~std::uint64_t{};
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &all_signals, nullptr, sizeof all_signals);
  syscall(SYS_prctl, PR_SET_NAME, "frame-finisher");
  syscall(SYS_setpgid, 0, 0);

  char nothing = 0;
  if (syscall(SYS_read, lifeline, &nothing, 1) != 0) return 1;
  const Batch* batch = __atomic_load_n(&watched, __ATOMIC_ACQUIRE);
  if (batch == nullptr) return 0;
  size_t done = batch->count;
  while (done > 0 && batch->messages[done - 1].msg_len == 0) --done;
  if (done == 0 && !batch->continues) return 0;
  for (int waits = 0; done < batch->count && waits < kMostWaits;) {
    const long sent =
        syscall(SYS_sendmmsg, socket, batch->messages + done, batch->count - done, MSG_DONTWAIT);
    if (sent > 0) {
      done += sent;
    } else {
      ++waits;
      syscall(SYS_nanosleep, &kWaitForRoom, nullptr);
    }
  }
  return 0;
}

FrameFinisher::FrameFinisher(int socket)
    // NOLINTNEXTLINE(modernize-avoid-c-arrays)
    : stack_(std::make_unique_for_overwrite<std::byte[]>(kStackBytes)) {
  std::array<int, 2> ends{};
  checked(pipe2(ends.data(), O_CLOEXEC), "cannot make a pipe");
  read_end_ = FileDescriptor(ends[0]);
  write_end_ = FileDescriptor(ends[1]);
  orders_ = {.socket = socket, .lifeline = read_end_.get()};
  process_ = checked(__clone(stand_by, &stack_[kStackBytes], CLONE_VM | CLONE_FILES, &orders_),
                     "cannot start a process");
  raise_priority(Priority::kPlayout, Inherited::kNo, process_);
}

FrameFinisher::~FrameFinisher() {
  kill(process_, SIGKILL);
  while (waitpid(process_, nullptr, __WALL) < 0 && errno == EINTR) {
  }
}

}  // namespace lockstep::io
