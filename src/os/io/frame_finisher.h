#pragma once

// Linux stops a batch of datagrams half way when the sender is killed, which would leave part of a
// frame at the decoder. So each UDP output has a second process, which shares this one's memory and
// sleeps until this one has ended. It then sends the rest of a frame that had begun, and ends too.
// journal/outputs-and-the-kernel.md compares the other ways.

#include <sys/socket.h>

#include <memory>

#include "os/net/file_descriptor.h"

namespace lockstep::io {

/// What is left of a frame. The kernel sets `msg_len` in each message that it has sent.
struct Batch {
  mmsghdr* messages = nullptr;
  size_t count = 0;
  /// An earlier batch has sent the frame's start.
  bool continues = false;
};

class FrameFinisher {
 public:
  /// Throws std::system_error if the host refuses a process.
  explicit FrameFinisher(int socket);
  ~FrameFinisher();
  FrameFinisher(const FrameFinisher&) = delete;
  FrameFinisher& operator=(const FrameFinisher&) = delete;

  /// The batch, and all that it points to, must last until the next call. Null for none.
  void watch(const Batch* batch) { __atomic_store_n(&orders_.batch, batch, __ATOMIC_RELEASE); }

 private:
  /// All that the other process reads.
  struct Orders {
    int socket = -1;
    /// A pipe that is never written. It closes when the last of this process's threads has ended.
    int lifeline = -1;
    const Batch* batch = nullptr;
  };

  static int stand_by(void* orders);

  Orders orders_;
  FileDescriptor read_end_;
  FileDescriptor write_end_;
  std::unique_ptr<std::byte[]> stack_;  // NOLINT(modernize-avoid-c-arrays): left untouched.
  pid_t process_ = -1;
};

}  // namespace lockstep::io
