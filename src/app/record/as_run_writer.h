// The collector must never wait for a disk, so the as-run record is written on a thread of its
// own. What cannot be written is kept, within a bound, and tried again.
#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <future>
#include <mutex>
#include <optional>
#include <thread>

#include "app/record/as_run_file.h"

namespace lockstep {

class AsRunWriter {
 public:
  AsRunWriter(std::filesystem::path folder, const Credentials& signer);

  /// Returns how many entries have been taken, with this one.
  std::uint64_t add(NodeEntry entry);
  /// So many of those are on disk.
  [[nodiscard]] std::uint64_t stored() const;
  /// Whether others had better keep their entries for now.
  [[nodiscard]] bool is_behind() const;
  /// From the next write on. A key that has been replaced may soon be revoked.
  void change_key(const Credentials& signer);
  /// The newest entries of `feed` on disk, or none if they cannot be read.
  std::future<std::vector<NodeEntry>> recall(std::string feed);
  /// At an edge. It is stored after the entries that have been added.
  void note_undelivered(std::vector<Undelivered> all);
  /// What the last run left undelivered, once that has been read, and only once. Until then nothing
  /// should be noted. It never blocks.
  std::optional<std::vector<std::vector<NodeEntry>>> take_undelivered();
  /// Why entries are not reaching the disk, if they are not.
  [[nodiscard]] std::optional<std::string> trouble() const;

 private:
  void run(const std::stop_token& stop);
  void recall_undelivered(const std::stop_token& stop);
  void recall_next(const std::stop_token& stop);

  /// Only the thread uses it.
  AsRunFiles files_;
  mutable std::mutex mutex_;
  std::deque<NodeEntry> waiting_;
  std::uint64_t taken_ = 0;
  std::uint64_t stored_ = 0;
  std::optional<Credentials> next_key_;
  std::deque<std::pair<std::string, std::promise<std::vector<NodeEntry>>>> to_recall_;
  std::optional<std::vector<Undelivered>> undelivered_;
  std::optional<std::vector<std::vector<NodeEntry>>> recalled_;
  std::optional<std::string> trouble_;
  /// Last, so that it has written what is waiting before the rest is destroyed.
  std::jthread thread_;
};

}  // namespace lockstep
