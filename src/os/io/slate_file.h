#pragma once

// Reads a feed's slate into memory, on a thread of its own, since a disk must not hold up the node.

#include <filesystem>

#include "core/input/slate.h"
#include "os/io/worker.h"

namespace lockstep::io {

/// May block. Throws std::runtime_error, which names the file and says how to mend it.
SlateClip read_slate(const std::filesystem::path& file);

class SlateFile {
 public:
  explicit SlateFile(EventSink& events);

  /// Reads it afresh, and tries until that works. The last clip stays meanwhile. An empty path
  /// drops the clip. Never blocks.
  void set(const std::filesystem::path& file);
  /// Null if there is none. Call it now and then.
  std::shared_ptr<const SlateClip> poll();
  /// Whether the first reading has yet to succeed or fail.
  [[nodiscard]] bool is_awaited() const { return is_awaited_; }

 private:
  void read_when_asked();

  InheritingMutex mutex_;
  std::filesystem::path file_;
  std::uint64_t requests_ = 0;
  std::shared_ptr<const SlateClip> clip_;
  bool is_awaited_ = true;
  /// Last, so that its thread ends before the rest goes.
  Worker worker_;
};

}  // namespace lockstep::io
