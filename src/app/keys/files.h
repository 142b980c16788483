#pragma once

// Keys and signed lists are copied by hand and outlive releases. So each file is text that names
// its kind and version, and is replaced whole or not at all.

#include <filesystem>
#include <string>

#include "core/base/bytes.h"
#include "os/net/file_descriptor.h"

namespace lockstep {

/// What a file holds. It is named on the file's first line, with the version of its format.
enum class FileKind : std::uint8_t {
  kAdmittingKey,
  kNodeKey,
  kRevocation,
  /// Revocations, and from releases before the log all other records too.
  kControls,
  /// From those releases.
  kOldRights,
  kMemory,
  kRevocations,
  kAdmissions,
  kApplied,
  kSteps,
  kKeyDates,
  kRights,
  kLog,
  kVotes,
  kServers,
  /// The two halves of a node key. See own_secret.h.
  kNodeSecret,
  kCertificate,
  kMark
};

std::string to_base64_lines(ByteView bytes);
/// Empty if it is not base64.
Bytes from_base64_lines(std::string_view text);

/// Empty if the file cannot be read.
std::string text_or_nothing(const std::filesystem::path& file);

enum class IfExists : std::uint8_t { kRefuse, kReplace };

/// Writes a file that only its owner may read: all of it or, even in a power cut, none. Throws
/// std::runtime_error.
void write_whole(const std::filesystem::path& file, std::string_view text, IfExists if_exists);

/// The same, with `content` as text under a heading. `remark` is for people.
void write_wrapped(const std::filesystem::path& file, FileKind kind, std::string_view remark,
                   ByteView content, IfExists if_exists);

/// Replaces the file likewise, and holds room beside it, so that this still works once the disk
/// has filled up.
void write_wrapped_with_spare(const std::filesystem::path& file, FileKind kind,
                              std::string_view remark, ByteView content);

/// Throws std::runtime_error, which never quotes the file, if it is of another kind or version,
/// damaged, or a key that others may read.
Bytes read_wrapped(const std::filesystem::path& file, FileKind kind);

/// Held while the folder of an admitting key is changed: two runs at once could each make an
/// admitting key, or forget the other's hosts.
FileDescriptor lock_folder(const std::filesystem::path& folder);

FileKind kind_of(const std::filesystem::path& file);

}  // namespace lockstep
