// A record is proof only if an edit shows. So beside each file the node keeps a seal: the length
// and digest of the file, signed with its key. A seal in the file itself could be cut off with the
// lines before it; one beside it cannot be made for a shorter file without the key.
//
// The seal is renewed before a write as well as after it, and then names both the old end and the
// new. A power cut in between therefore never looks like an edit, and nothing can be added unseen.
#pragma once

#include <filesystem>
#include <optional>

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

struct AsRunSeal {
  /// The file holds this much for certain.
  FileMark written;
  /// It holds no more than this.
  FileMark intended;
  Certificate signer;
  /// The admitting key that vouches for the signer.
  PublicKey authority{};
  /// The day's next file has been begun, so its absence is an edit.
  bool is_continued = false;
};

std::filesystem::path seal_path(const std::filesystem::path& file);

/// Returns once it is on disk; throws std::system_error if it may not be.
void write_seal(const std::filesystem::path& file, const FileMark& written,
                const FileMark& intended, const Credentials& signer, bool is_continued = false);

/// Nothing if it is missing, was altered, or was made for a file of another name.
std::optional<AsRunSeal> read_seal(const std::filesystem::path& file);

/// Writes `bytes` at `offset`, as the file's end. Returns and throws like write_seal().
void write_durably(const std::filesystem::path& path, std::uint64_t offset, std::string_view bytes);

}  // namespace lockstep
