// A record is proof only if an edit shows. So beside each file the node keeps a seal: the length
// and digest of the file, signed with its key. A seal in the file alone could be cut off with the
// lines before it; one beside it cannot be made for a shorter file without the key.
//
// The seal is renewed before a write as well as after it, and then names both the old end and the
// new. A power cut in between therefore never looks like an edit, and nothing can be added unseen.
//
// A copy of a running node's folder takes a file and its seal at different moments. So each write
// also ends with a stamp, a signed line that proves the file up to there.
#pragma once

#include <filesystem>
#include <optional>
#include <set>

#include "app/record/undelivered.h"
#include "core/crypto/credentials.h"

namespace lockstep {

/// A file's first `length` bytes, which are whole lines.
struct FileMark {
  std::uint64_t length = 0;
  Digest digest{};

  /// `line` is without its newline.
  void add_line(std::string_view line);

  bool operator==(const FileMark&) const = default;
  static auto fields(auto& self) { return std::tie(self.length, self.digest); }
};

/// The parts of DAY.N.TAG.v4.jsonl, the same with v3, DAY.N.v2.jsonl or DAY.v1.jsonl.
struct AsRunName {
  explicit AsRunName(const std::filesystem::path& file);

  /// The day before names the sites that were expected, even those that then recorded nothing. The
  /// day after shows whether the feed came back.
  [[nodiscard]] bool bears_on(const Span& span) const;

  std::string day;
  unsigned number = 0;
  /// 0 if it is none of those.
  int version = 0;
};

/// Also those in folders below, which is where a restored backup lies. A seal counts for its file,
/// even if that is gone.
std::set<std::filesystem::path> as_run_files_in(const std::filesystem::path& folder);

/// The day's file before this one, as it was when this one was begun.
struct EarlierFile {
  std::string name;
  /// Its sealer's. Version 2 did not say.
  std::optional<PublicKey> key;
  std::uint64_t length = 0;

  static auto fields(auto& self) { return std::tie(self.name, self.key, self.length); }
};

struct AsRunSeal {
  /// The file holds this much for certain.
  FileMark written;
  /// It holds no more than this, until the next seal.
  FileMark intended;
  /// The latest date in it.
  UtcTime reach{};
  /// Nobody writes it any more, so no copy can have caught it halfway.
  bool is_closed = false;
  std::optional<EarlierFile> earlier;
  /// The day's next file, whose absence is an edit.
  std::string later;

  // Set by read_seal().
  Certificate signer;
  /// The admitting key that vouches for the signer.
  PublicKey authority{};

  static auto fields(auto& self) {
    return std::tie(self.written, self.intended, self.reach, self.is_closed, self.earlier,
                    self.later);
  }
};

std::filesystem::path seal_path(const std::filesystem::path& file);

/// Returns once it is on disk; throws std::system_error if it may not be.
void write_seal(const std::filesystem::path& file, const AsRunSeal& seal,
                const Credentials& signer);
/// Nothing if it is missing, was altered, or was made for a file of another name.
std::optional<AsRunSeal> read_seal(const std::filesystem::path& file);

/// The line that proves the part of `file` before it.
std::string stamp_line(const std::filesystem::path& file, const FileMark& before,
                       const Credentials& signer);
bool looks_like_stamp(std::string_view line);
bool is_stamp(std::string_view line, const std::filesystem::path& file, const FileMark& before,
              const Certificate& signer);

/// The files of other keys that were in the folder when a key first came to it. Whatever an old key
/// seals after that may be a thief's work.
struct Inheritance {
  struct File {
    std::string name;
    FileMark sealed;
    /// A copy may be longer than its seal says.
    std::uint64_t size = 0;

    static auto fields(auto& self) { return std::tie(self.name, self.sealed, self.size); }
  };

  [[nodiscard]] bool holds(const std::filesystem::path& file, const AsRunSeal& seal) const;

  std::vector<File> files;

  // Set by read_inheritances().
  Certificate signer;
  PublicKey authority{};

  static auto fields(auto& self) { return std::tie(self.files); }
};

/// Returns and throws like write_seal().
void write_inheritance(const std::filesystem::path& folder, const Inheritance& inheritance,
                       const Credentials& signer);
/// Also from the folders below. Leaves out any that was altered.
std::vector<Inheritance> read_inheritances(const std::filesystem::path& folder);

/// The head of a folder's chain of files. A seal names the file after it only if the same key began
/// that on the same day, so nothing else would miss the newest. Each head replaces the last,
/// whatever key signed that, and a folder with files of format 4 must have one.
struct RecordHead {
  std::vector<std::string> files;
  /// The last head was gone when this one was begun, so files up to this day may be gone too.
  std::string broken_until;

  // Set by read_head().
  Certificate signer;
  PublicKey authority{};

  static auto fields(auto& self) { return std::tie(self.files, self.broken_until); }
};

std::filesystem::path head_path(const std::filesystem::path& folder);
/// Returns and throws like write_seal().
void write_head(const std::filesystem::path& folder, const RecordHead& head,
                const Credentials& signer);
/// Nothing if it is missing or was altered.
std::optional<RecordHead> read_head(const std::filesystem::path& folder);
/// Whether a head was written before this file's first line.
bool needs_head(const std::filesystem::path& file, const AsRunSeal& seal);

/// Replaces an edge's last such list. Returns and throws like write_seal().
void write_undelivered(const std::filesystem::path& folder, std::vector<Undelivered> all,
                       const Credentials& signer);
/// Empty unless that node wrote it, in the same set.
std::vector<Undelivered> read_undelivered(const std::filesystem::path& folder,
                                          const Certificate& node);

/// 0 if there is no such file.
std::uint64_t size_of(const std::filesystem::path& file);
/// Writes `bytes` at `offset`, as the file's end. Returns and throws like write_seal().
void write_durably(const std::filesystem::path& path, std::uint64_t offset, std::string_view bytes);

}  // namespace lockstep
