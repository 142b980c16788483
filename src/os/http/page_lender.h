#pragma once

#include "core/base/bytes.h"
#include "os/net/file_descriptor.h"

namespace lockstep {

/// Sends memory without copying it, by passing its pages to a socket through a pipe.
class PageLender {
 public:
  PageLender();

  /// Like send() on a non-blocking socket, but `bytes` must never be written to again.
  ssize_t send(int socket, ByteView bytes);

 private:
  FileDescriptor read_end_;
  FileDescriptor write_end_;
  FileDescriptor nowhere_;
};

}  // namespace lockstep
