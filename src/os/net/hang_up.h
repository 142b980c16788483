#pragma once

#include <poll.h>
#include <unistd.h>

#include <cerrno>

namespace lockstep {

/// Whether the other end has closed a connected socket. It reads nothing and never blocks.
inline bool has_hung_up(int socket) {
  pollfd closed{.fd = socket, .events = POLLRDHUP};
  return TEMP_FAILURE_RETRY(poll(&closed, 1, 0)) != 0;
}

}  // namespace lockstep
