#pragma once

#include <future>
#include <optional>

#include "app/keys/files.h"
#include "core/base/time.h"
#include "os/net/helper_threads.h"

namespace lockstep {

/// A file in the state folder that a running node keeps up to date, off its own thread.
class StateFile {
 public:
  /// A file whose old content would mislead the next run must be kept up on a full disk too.
  enum class Room : std::uint8_t { kAsFound, kHeld };

  /// `remark` is for people who open the file.
  StateFile(HelperThreads& helpers, std::filesystem::path path, FileKind kind, std::string remark,
            Room room = Room::kAsFound)
      : helpers_(helpers),
        path_(std::move(path)),
        kind_(kind),
        remark_(std::move(remark)),
        room_(room) {}
  ~StateFile() { wait(); }
  StateFile(const StateFile&) = delete;
  StateFile& operator=(const StateFile&) = delete;

  /// Empty if there is no such file. Throws std::runtime_error if it is unusable.
  [[nodiscard]] Bytes read() const;

  struct Found {
    /// Nothing if it cannot be read now. It must then not be replaced.
    std::optional<Bytes> content;
    std::string problem;
    /// It is certain that there was a file, whatever it held.
    bool exists = false;
  };
  /// For a file that may be the only copy of something. A damaged one is kept under another name,
  /// and then counts as empty.
  [[nodiscard]] Found recover() const;

  /// Takes the new content, if there is any, and starts a write when none is under way. It never
  /// blocks. Throws std::runtime_error when writes begin to fail, and keeps trying.
  void save(LocalTime now, std::optional<Bytes> content);
  /// The same, for content that is slow to put together. That is done off the node's thread too.
  void save_made(LocalTime now, std::function<Bytes()> content);
  /// Contents are numbered from 1, in the order in which save() took them.
  [[nodiscard]] std::uint64_t last_taken() const { return last_taken_; }
  [[nodiscard]] std::uint64_t last_stored() const { return last_stored_; }
  [[nodiscard]] bool is_writing() const { return saving_.valid(); }
  [[nodiscard]] bool is_stored() const { return last_stored_ == last_taken_; }
  /// Why the last write failed, if it did.
  [[nodiscard]] const std::string& trouble() const { return trouble_; }
  /// Waits for the write that is under way, so that the next save() starts one at once.
  void wait();

 private:
  HelperThreads& helpers_;
  std::filesystem::path path_;
  FileKind kind_;
  std::string remark_;
  Room room_;
  /// The newest content, until a write of it has begun.
  std::function<Bytes()> unsaved_;
  /// Of the write that is under way.
  std::function<Bytes()> saving_content_;
  std::future<void> saving_;
  LocalTime save_at_ = kLongAgo;
  std::uint64_t last_taken_ = 0;
  std::uint64_t last_begun_ = 0;
  std::uint64_t last_stored_ = 0;
  std::string trouble_;
};

}  // namespace lockstep
