#include "os/http/page_lender.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <array>

namespace lockstep {
namespace {

/// Takes a usual HLS part at once. A pipe that is not allowed to grow just takes more calls.
constexpr int kPipeBytes = 256 * 1024;

}  // namespace

PageLender::PageLender() : nowhere_(checked(open("/dev/null", O_WRONLY | O_CLOEXEC), "/dev/null")) {
  std::array<int, 2> ends{};
  checked(pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC), "pipe");
  read_end_ = FileDescriptor(ends[0]);
  write_end_ = FileDescriptor(ends[1]);
  fcntl(write_end_.get(), F_SETPIPE_SZ, kPipeBytes);
}

ssize_t PageLender::send(int socket, ByteView bytes) {
  const iovec pages{const_cast<std::uint8_t*>(bytes.data()), bytes.size()};
  const ssize_t lent = vmsplice(write_end_.get(), &pages, 1, SPLICE_F_NONBLOCK);
  // Podman forbids vmsplice by default.
  if (lent < 0) return ::send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  const ssize_t sent = splice(read_end_.get(), nullptr, socket, nullptr, lent, SPLICE_F_NONBLOCK);
  const int error = errno;
  // What this socket did not take must not reach the next one.
  for (ssize_t left = lent - std::max<ssize_t>(sent, 0); left > 0;) {
    left -=
        checked(splice(read_end_.get(), nullptr, nowhere_.get(), nullptr, left, SPLICE_F_NONBLOCK),
                "cannot empty a pipe");
  }
  errno = error;
  return sent;
}

}  // namespace lockstep
