// The as-run record on disk: a folder of files named DAY.N.TAG.v4.jsonl, with a line for each entry
// and a seal beside each file. A process never adds to a file that another began, since it could
// not vouch for what had been done to it in between; it takes the day's next N. The TAG is random,
// so that no file that is copied or restored into the folder can meet another of its name.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <stop_token>

#include "app/record/as_run_seal.h"
#include "core/account/entry.h"

namespace lockstep {

/// Where a node with this state folder keeps its record.
std::filesystem::path as_run_folder(const std::filesystem::path& state_dir);

class AsRunFiles {
 public:
  AsRunFiles(std::filesystem::path folder, const Credentials& signer);

  /// Returns once the entries are on disk; throws std::system_error if some may not be. They can
  /// then be given again, since readers count an entry once.
  void append(std::span<const NodeEntry> entries);
  /// Says in their seals that the open files are finished, as far as the disk lets it.
  void close();
  /// Closes them, and goes on in new ones.
  void change_key(const Credentials& signer);
  /// The newest entries of `feed`, the oldest first, from so many bytes of the record. Another
  /// source will seal them as true, so only files that are as this node wrote them count.
  [[nodiscard]] std::vector<NodeEntry> recall(const std::string& feed, std::uint64_t bytes,
                                              const std::stop_token& stop = {}) const;
  /// At an edge: which of its entries no source is known to have. Throws like append().
  void note_undelivered(const std::vector<Undelivered>& all);
  /// Those that were last noted, likewise: a list for each opening of a feed, in order of number.
  [[nodiscard]] std::vector<std::vector<NodeEntry>> recall_undelivered(
      std::uint64_t bytes, const std::stop_token& stop = {}) const;

 private:
  struct File {
    std::filesystem::path path;
    AsRunSeal seal;

    /// Whether it holds just what this process wrote, or tried to.
    [[nodiscard]] bool is_intact() const;
  };

  /// Gives `take` the `wanted` entries of each such file, the newest file first, until it returns
  /// false.
  void read_back(std::uint64_t bytes, const std::stop_token& stop,
                 const std::function<bool(const NodeEntry&)>& is_wanted,
                 const std::function<bool(std::vector<NodeEntry>)>& take) const;
  void inherit();
  [[nodiscard]] bool is_own(const std::filesystem::path& file, const AsRunSeal& seal) const;
  File& file_for(const std::string& day);
  File begin_file(const std::string& day);
  void point_to(const File& file);
  /// Signs the folder's head with this key, and with `new_file` in it if that is given.
  void renew_head(const std::string& new_file = {});
  void write(File& file, const std::vector<const NodeEntry*>& entries);

  std::filesystem::path folder_;
  Credentials signer_;
  /// Kept to say in its last files' seals which follow them.
  std::optional<Credentials> former_signer_;
  /// The days that need their next file now, since a restart would lose that key.
  std::set<std::string> days_to_follow_;
  /// Set once the folder has been looked through.
  std::optional<Inheritance> inherited_;
  /// As this process last wrote it, in case an older one is copied over that.
  RecordHead head_;
  std::map<std::string, File> days_;
};

}  // namespace lockstep
