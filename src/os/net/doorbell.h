#pragma once

#include <sys/eventfd.h>

#include "os/net/file_descriptor.h"

namespace lockstep {

/// Wakes a thread that polls.
class Doorbell {
 public:
  [[nodiscard]] int fd() const { return descriptor_.get(); }
  void ring() const { eventfd_write(fd(), 1); }
  void clear() const {
    eventfd_t rings = 0;
    eventfd_read(fd(), &rings);
  }

 private:
  FileDescriptor descriptor_{
      checked(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot make an eventfd")};
};

}  // namespace lockstep
