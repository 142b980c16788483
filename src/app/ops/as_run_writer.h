// The collector must never wait for a disk, so the as-run record is written on a thread of its
// own. What cannot be written is kept, within a bound, and tried again.
#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <mutex>
#include <optional>
#include <thread>

#include "app/ops/as_run_file.h"

namespace lockstep {

class AsRunWriter {
 public:
  AsRunWriter(std::filesystem::path folder, Credentials signer);

  void add(NodeEntry entry);
  /// Why entries are not reaching the disk, if they are not.
  [[nodiscard]] std::optional<std::string> trouble() const;

 private:
  void run(const std::stop_token& stop);

  /// Only the thread uses it.
  AsRunFiles files_;
  mutable std::mutex mutex_;
  std::deque<NodeEntry> waiting_;
  std::optional<std::string> trouble_;
  /// Last, so that it has written what is waiting before the rest is destroyed.
  std::jthread thread_;
};

}  // namespace lockstep
