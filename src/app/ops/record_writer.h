#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <mutex>
#include <optional>
#include <thread>

#include "app/ops/record_file.h"

namespace lockstep {

/// Writes the as-run record on a thread of its own, so that a slow disk holds nothing up. What
/// cannot be written is kept, within a bound, and tried again.
class RecordWriter {
 public:
  RecordWriter(std::filesystem::path folder, Credentials signer);

  void add(NodeEntry entry);
  /// Why entries are not reaching the disk, if they are not.
  [[nodiscard]] std::optional<std::string> trouble() const;

 private:
  void run(const std::stop_token& stop);

  /// Only the thread uses it.
  RecordFiles files_;
  mutable std::mutex mutex_;
  std::deque<NodeEntry> waiting_;
  std::optional<std::string> trouble_;
  /// Last, so that it has written what is waiting before the rest is destroyed.
  std::jthread thread_;
};

}  // namespace lockstep
