#pragma once

#include <sys/epoll.h>

#include "os/net/file_descriptor.h"

namespace lockstep {

/// One descriptor that is readable when any of several is.
class PollSet {
 public:
  /// Throws std::system_error. A descriptor leaves the set when it is closed.
  void add(int other) const {
    epoll_event readable{.events = EPOLLIN};
    checked(epoll_ctl(descriptor(), EPOLL_CTL_ADD, other, &readable), "cannot poll");
  }
  [[nodiscard]] int descriptor() const { return descriptor_.get(); }

 private:
  FileDescriptor descriptor_{checked(epoll_create1(EPOLL_CLOEXEC), "cannot poll")};
};

}  // namespace lockstep
