#include "app/keys/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <sstream>
#include <tuple>

#include "core/base/codec.h"
#include "core/crypto/primitives.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr std::array<std::string_view, 18> kTitles{
    "admitting key",    "node key",       "revocation",          "list of controls",
    "table of rights",  "node's memory",  "list of revocations", "list of admitted hosts",
    "part of a plan",   "list of steps",  "list of keys' dates", "rights file",
    "log of decisions", "keeper's votes", "list of servers",     "node secret",
    "node certificate", "mark of a log"};
constexpr std::string_view kFormat = "1";
constexpr size_t kLargestFile = size_t{256} << 20U;
constexpr size_t kLineBytes = 54;
constexpr const char* kBlanks = " \t\n";
constexpr int kOpenSpare = O_WRONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK;
constexpr int kBase64 = sodium_base64_VARIANT_ORIGINAL;

std::string_view title_of(FileKind kind) { return kTitles.at(static_cast<size_t>(kind)); }
std::string heading_of(FileKind kind) {
  return fmt::format("lockstep {}, format ", title_of(kind));
}

[[noreturn]] void refuse(const fs::path& file, std::string_view why) {
  throw std::runtime_error(fmt::format("{} {}", file.string(), why));
}

struct Contents {
  FileKind kind;
  /// What follows the heading, starting with the format's number.
  std::string text;
  bool is_private;
};

Contents read_file(const fs::path& file) {
  const std::string what = "cannot read " + file.string();
  const FileDescriptor descriptor(
      checked(open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK), what));
  struct stat status{};
  checked(fstat(descriptor.get(), &status), what);
  if (!S_ISREG(status.st_mode)) refuse(file, "is not a file");
  std::string text(std::min<size_t>(status.st_size, kLargestFile), '\0');
  // A disk's error first shows as a short read, which must not pass for a damaged file.
  for (size_t done = 0; done < text.size();) {
    const size_t more = checked(read(descriptor.get(), &text[done], text.size() - done), what);
    if (more == 0) text.resize(done);
    done += more;
  }
  std::ranges::replace(text, '\r', '\n');
  if (text.starts_with("\xef\xbb\xbf")) text.erase(0, 3);

  // Service managers hand secrets over as files of root's that the service's group may read.
  const bool is_handed_over = status.st_uid == 0 && geteuid() != 0;
  const mode_t others = is_handed_over ? S_IWGRP | S_IRWXO : S_IRWXG | S_IRWXO;
  for (size_t number = 0; number < kTitles.size(); ++number) {
    const auto kind = static_cast<FileKind>(number);
    if (const std::string heading = heading_of(kind); text.starts_with(heading)) {
      return {kind, text.substr(heading.size()), (status.st_mode & others) == 0};
    }
  }
  refuse(file, "was not written by `lockstep keys`");
}

std::string wrapped(FileKind kind, std::string_view remark, ByteView content) {
  Bytes summed = encode(digest_of(content));
  Writer(summed).raw(content);
  return fmt::format("{}{}\n# {}\n{}", heading_of(kind), kFormat, remark, to_base64_lines(summed));
}

/// Until then, a power cut may undo a renaming.
void sync_folder_of(const fs::path& file) {
  const fs::path folder = fs::absolute(file).parent_path();
  const std::string what = "cannot write " + file.string();
  const FileDescriptor descriptor(checked(open(folder.c_str(), O_RDONLY | O_CLOEXEC), what));
  // Some file systems cannot sync a folder at all.
  if (fsync(descriptor.get()) != 0 && errno != EINVAL) checked(-1, what);
}

/// Takes no new room on the disk, as the two files only change names.
bool swap_in(const fs::path& spare, const fs::path& file, std::string text) {
  const FileDescriptor descriptor(open(spare.c_str(), kOpenSpare));
  struct stat status{};
  if (fstat(descriptor.get(), &status) != 0) return false;
  // To shorten it would give its room away, and readers pass over blank lines.
  text.resize(std::max<size_t>(text.size(), status.st_size), '\n');
  if (write(descriptor.get(), text.data(), text.size()) != std::ssize(text) ||
      fsync(descriptor.get()) != 0 ||
      renameat2(AT_FDCWD, spare.c_str(), AT_FDCWD, file.c_str(), RENAME_EXCHANGE) != 0) {
    return false;
  }
  sync_folder_of(file);
  return true;
}

}  // namespace

std::string to_base64_lines(ByteView bytes) {
  std::string text;
  for (size_t at = 0; at < bytes.size(); at += kLineBytes) {
    std::array<char, 2 * kLineBytes> line{};
    text += sodium_bin2base64(line.data(), line.size(), &bytes[at],
                              std::min(kLineBytes, bytes.size() - at), kBase64);
    text += '\n';
  }
  return text;
}

Bytes from_base64_lines(std::string_view text) {
  while (text.starts_with('#') || text.find_first_of(kBlanks) == 0) {
    text.remove_prefix(text.front() == '#' ? std::min(text.find('\n'), text.size()) : 1);
  }
  Bytes bytes(text.size() + 1);
  size_t size = 0;
  const int result = sodium_base642bin(bytes.data(), bytes.size(), text.data(), text.size(),
                                       kBlanks, &size, nullptr, kBase64);
  bytes.resize(result == 0 ? size : 0);
  return bytes;
}

std::string text_or_nothing(const fs::path& file) {
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  return text.str();
}

void write_whole(const fs::path& file, std::string_view text, IfExists if_exists) {
  const std::string what = "cannot write " + file.string();
  std::string draft = file.string() + ".XXXXXX";
  const FileDescriptor descriptor(checked(mkostemp(draft.data(), O_CLOEXEC), what));
  try {
    while (!text.empty()) {
      text.remove_prefix(checked(write(descriptor.get(), text.data(), text.size()), what));
    }
    checked(fsync(descriptor.get()), what);
    if (if_exists == IfExists::kRefuse && fs::exists(fs::symlink_status(file))) {
      refuse(file, "exists already, and was left as it is");
    }
    checked(std::rename(draft.c_str(), file.c_str()), what);
  } catch (const std::exception&) {
    unlink(draft.c_str());
    throw;
  }
  sync_folder_of(file);
}

void write_wrapped(const fs::path& file, FileKind kind, std::string_view remark, ByteView content,
                   IfExists if_exists) {
  write_whole(file, wrapped(kind, remark, content), if_exists);
}

void write_wrapped_with_spare(const fs::path& file, FileKind kind, std::string_view remark,
                              ByteView content) {
  const std::string text = wrapped(kind, remark, content);
  const fs::path spare = file.string() + ".spare";
  try {
    write_whole(file, text, IfExists::kReplace);
  } catch (const std::runtime_error&) {
    if (swap_in(spare, file, text)) return;
    throw;
  }
  // If this fails, the content is stored all the same.
  const FileDescriptor room(open(spare.c_str(), kOpenSpare | O_CREAT, S_IRUSR | S_IWUSR));
  std::ignore = posix_fallocate(room.get(), 0, 2 * std::ssize(text));
}

Bytes read_wrapped(const fs::path& file, FileKind kind) {
  const Contents contents = read_file(file);
  if (contents.kind != kind) {
    refuse(file, fmt::format("is a Lockstep {}, but a Lockstep {} is needed here",
                             title_of(contents.kind), title_of(kind)));
  }
  if (!contents.is_private && (kind == FileKind::kAdmittingKey || kind == FileKind::kNodeKey ||
                               kind == FileKind::kNodeSecret)) {
    refuse(file, fmt::format("is open to other users; run: chmod 600 {}", file.string()));
  }
  const std::string_view text = contents.text;
  if (text.substr(0, text.find_first_of(kBlanks)) != kFormat) {
    refuse(file, "has a format that this release cannot read; use the release that wrote it");
  }
  const Bytes summed = from_base64_lines(text.substr(kFormat.size()));
  Reader reader(summed);
  const auto digest = reader.take<Digest>();
  if (!reader.ok() || digest != digest_of(reader.rest())) refuse(file, "is damaged or cut short");
  return {reader.rest().begin(), reader.rest().end()};
}

FileDescriptor lock_folder(const fs::path& folder) {
  const std::string what = "cannot lock the folder " + folder.string();
  FileDescriptor lock(checked(open(folder.c_str(), O_RDONLY | O_CLOEXEC), what));
  checked(flock(lock.get(), LOCK_EX), what);
  return lock;
}

FileKind kind_of(const fs::path& file) { return read_file(file).kind; }

}  // namespace lockstep
