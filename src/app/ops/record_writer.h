#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <mutex>
#include <optional>
#include <thread>

#include "core/telemetry/entry.h"

namespace lockstep {

/// Writes the as-run record on a thread of its own, so that a slow disk holds nothing up. What
/// cannot be written is kept, within a bound, and tried again.
class RecordWriter {
 public:
  explicit RecordWriter(std::filesystem::path folder);

  void add(SiteEntry entry);
  /// Why entries are not reaching the disk, if they are not.
  [[nodiscard]] std::optional<std::string> trouble() const;

 private:
  void run(const std::stop_token& stop);

  const std::filesystem::path folder_;
  mutable std::mutex mutex_;
  std::deque<SiteEntry> waiting_;
  std::optional<std::string> trouble_;
  /// Last, so that it has written what is waiting before the rest is destroyed.
  std::jthread thread_;
};

}  // namespace lockstep
