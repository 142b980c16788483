#pragma once

#include <sys/epoll.h>

#include <array>
#include <chrono>

#include "core/base/time.h"
#include "os/net/file_descriptor.h"

namespace lockstep::lab {

/// Waits for any of many descriptors, each of which belongs to an `Owner`.
template <class Owner>
class Poller {
 public:
  /// Any thread may call this. Closing the descriptor removes it.
  void add(int descriptor, Owner& owner) {
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &owner}};
    checked(epoll_ctl(poll_.get(), EPOLL_CTL_ADD, descriptor, &event), "cannot watch a descriptor");
  }

  /// Waits up to `patience`, rounded up to a millisecond, then visits those with something to read.
  void visit_ready(Duration patience, const auto& visit) {
    const auto ms = std::chrono::ceil<std::chrono::milliseconds>(std::max(patience, Duration{}));
    const int ready =
        epoll_wait(poll_.get(), events_.data(), events_.size(), static_cast<int>(ms.count()));
    for (int i = 0; i < ready; ++i) visit(*static_cast<Owner*>(events_[i].data.ptr));
  }

 private:
  FileDescriptor poll_{checked(epoll_create1(EPOLL_CLOEXEC), "cannot make a poller")};
  std::array<epoll_event, 1024> events_{};
};

}  // namespace lockstep::lab
