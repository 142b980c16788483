#include "app/ops/as_run_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <set>

#include "app/ops/as_run_line.h"
#include "core/base/host_name.h"
#include "core/base/utc_text.h"
#include "os/net/file_descriptor.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSuffix = ".v2.jsonl";
constexpr std::string_view kUnsealedSuffix = ".v1.jsonl";
constexpr size_t kDayLetters = std::string_view("2027-06-14").size();
/// Nearly all entries are dated within a week of the source's date.
constexpr size_t kMaxOpenDays = 32;

std::string day_of(UtcTime time) { return utc_text(time).substr(0, kDayLetters); }

fs::path numbered(const fs::path& folder, std::string_view day, unsigned number) {
  return folder / fmt::format("{}.{}{}", day, number, kSuffix);
}

/// 0 if it has none.
unsigned number_of(std::string_view name) {
  unsigned number = 0;
  name.remove_prefix(std::min(name.size(), kDayLetters + 1));
  std::from_chars(name.begin(), name.end(), number);
  return number;
}

/// The file of the same day whose number is `step` higher.
fs::path neighbour(const fs::path& path, int step) {
  const std::string name = path.filename();
  return numbered(path.parent_path(), name.substr(0, kDayLetters), number_of(name) + step);
}

/// Vouches for no more than the old seal did, and only if that was this node's.
void mark_continued(const fs::path& path, const Credentials& signer) {
  const std::optional<AsRunSeal> seal = read_seal(path);
  if (seal && seal->authority == signer.authority && seal->signer.name == signer.certificate.name &&
      seal->signer.role == signer.certificate.role) {
    write_seal(path, seal->written, seal->intended, signer, true);
  }
}

/// A seal counts for its file, even if that is gone.
std::set<fs::path> files_in(const fs::path& folder) {
  std::set<fs::path> files;
  for (fs::path path : fs::directory_iterator(folder)) {
    if (path.extension() == ".seal") path.replace_extension(".jsonl");
    if (path.extension() == ".jsonl") files.insert(path);
  }
  return files;
}

class FolderReader {
 public:
  FolderReader(const std::optional<PublicKey>& authority, const EntryVisitor& visit)
      : authority_(authority), visit_(visit) {}

  void read_unsealed(const fs::path& path) {
    std::ifstream file = open(path);
    reading_.proof = std::max(reading_.proof, Proof::kUnsealed);
    size_t damaged = 0;
    for (AsRunLines lines(file); AsRunLines::Line* line = lines.next();) {
      if (line->entry) visit_(std::move(*line->entry), true);
      damaged += line->entry ? 0 : 1;
    }
    if (damaged > 0) remark(path, fmt::format("skipped {} damaged lines", damaged));
  }

  void read_sealed(const fs::path& path) {
    // The node may be writing. It seals first, so a file that is measured first is never the
    // longer.
    const std::uintmax_t size = fs::exists(path) ? fs::file_size(path) : 0;
    const std::optional<AsRunSeal> seal = read_seal(path);
    const bool agrees = read_lines(path, seal, seal && size <= seal->intended.length);
    const fs::path before = neighbour(path, -1);
    const fs::path after = neighbour(path, 1);
    if (!seal) {
      edited(path, "its seal is missing or broken");
    } else if (!agrees) {
      edited(path, "it is not as " + seal->signer.name + " wrote it");
    } else if (authority_ && seal->authority != *authority_) {
      edited(path, "it was sealed with a key that your admitting key did not issue");
    } else if (number_of(path.filename().string()) > 1 && !fs::exists(seal_path(before))) {
      edited(before, "it has been removed");
    } else if (seal->is_continued && !fs::exists(seal_path(after))) {
      edited(after, "it has been removed");
    } else if (!authority_) {
      reading_.proof = std::max(reading_.proof, Proof::kUnchecked);
    }
    if (seal && std::ranges::count(reading_.signers, seal->signer.name) == 0) {
      reading_.signers.push_back(seal->signer.name);
    }
  }

  AsRunReading finish() { return std::move(reading_); }

 private:
  static std::ifstream open(const fs::path& path) {
    std::ifstream file(path);
    checked(file ? 0 : -1, "cannot read " + path.string());
    return file;
  }

  /// Returns whether the lines agree with the seal. With `stop_at_seal` it reads no further.
  bool read_lines(const fs::path& path, const std::optional<AsRunSeal>& seal, bool stop_at_seal) {
    if (!fs::exists(path)) return stop_at_seal && seal->written.length == 0;
    std::ifstream file = open(path);
    FileMark mark;
    bool has_written = seal && seal->written == mark;
    bool in_own_name = true;
    // The last write counts only if all of it reached the disk.
    std::vector<NodeEntry> held;
    const auto release = [&] {
      for (NodeEntry& entry : std::exchange(held, {})) {
        const bool first_hand = seal && key_name(entry.node) == seal->signer.name;
        in_own_name = in_own_name && (!seal || seal->signer.role == Role::kSource ||
                                      (first_hand && entry.role == seal->signer.role));
        visit_(std::move(entry), first_hand);
      }
    };
    for (AsRunLines lines(file); AsRunLines::Line* line = lines.next();) {
      if (stop_at_seal && mark.length >= seal->intended.length) break;
      const bool is_last_write = stop_at_seal && has_written;
      mark.add_line(line->text);
      if (line->entry) held.push_back(std::move(*line->entry));
      if (!is_last_write) release();
      has_written = has_written || (seal && mark == seal->written);
    }
    if (!stop_at_seal || !has_written) return false;
    if (mark == seal->intended) release();
    return in_own_name;
  }

  void remark(const fs::path& path, std::string_view text) {
    reading_.remarks.push_back(fmt::format("{}: {}", path.string(), text));
  }

  void edited(const fs::path& path, const std::string& how) {
    reading_.proof = Proof::kEdited;
    remark(path, "edited: " + how);
  }

  const std::optional<PublicKey>& authority_;
  const EntryVisitor& visit_;
  AsRunReading reading_;
};

}  // namespace

fs::path as_run_folder(const fs::path& state_dir) { return state_dir / "as-run"; }

AsRunFiles::AsRunFiles(fs::path folder, Credentials signer)
    : folder_(std::move(folder)), signer_(std::move(signer)) {
  // A source of named feeds has a signing key for each, and none of its own.
  if (!signer_.certificate.can_sign() && !signer_.feeds.empty()) {
    signer_ = signer_.for_feed(signer_.feeds.front().feed).value();
  }
}

AsRunFiles::File& AsRunFiles::file_for(const std::string& day) {
  // A file that has been moved away or cut short is not ours to go on with.
  if (const auto open = days_.find(day); open != days_.end()) {
    const File& file = open->second;
    const std::uintmax_t size = fs::exists(file.path) ? fs::file_size(file.path) : 0;
    const std::optional<AsRunSeal> seal = read_seal(file.path);
    if (seal && size >= file.end.length && size <= seal->intended.length) return open->second;
  }
  if (days_.size() >= kMaxOpenDays) days_.erase(days_.begin());
  unsigned highest = 0;
  for (const fs::path& path : files_in(folder_)) {
    const std::string name = path.filename();
    if (name.starts_with(day)) highest = std::max(highest, number_of(name));
  }
  // The number of a file that has been removed is not used again.
  const std::optional<AsRunSeal> last = read_seal(numbered(folder_, day, highest));
  if (last && last->is_continued) ++highest;
  return days_[day] = {numbered(folder_, day, highest + 1)};
}

// An entry goes into the files of the days on which it starts and ends.
void AsRunFiles::append(std::span<const NodeEntry> entries) {
  std::map<std::string, std::vector<std::string>> days;
  for (const NodeEntry& named : entries) {
    for (const std::string& day : std::set{day_of(named.entry.from), day_of(named.entry.to)}) {
      days[day].push_back(as_run_line(named));
    }
  }
  fs::create_directories(folder_);
  for (const auto& [day, lines] : days) {
    File& file = file_for(day);
    FileMark end = file.end;
    for (const std::string& line : lines) end.add_line(line);
    write_seal(file.path, file.end, end, signer_);
    if (file.end.length == 0) mark_continued(neighbour(file.path, -1), signer_);
    write_durably(file.path, file.end.length, fmt::format("{}\n", fmt::join(lines, "\n")));
    file.end = end;
    write_seal(file.path, end, end, signer_);
  }
}

std::string_view proof_name(Proof proof) {
  constexpr std::array<std::string_view, 4> kNames{"sealed", "unchecked", "unsealed", "edited"};
  return kNames.at(static_cast<size_t>(proof));
}

AsRunReading read_entries(const fs::path& folder, UtcTime from, UtcTime to,
                          const std::optional<PublicKey>& authority, const EntryVisitor& visit) {
  FolderReader reader(authority, visit);
  for (const fs::path& path : files_in(folder)) {
    const std::string name = path.filename();
    const auto day = parse_utc(name.substr(0, kDayLetters));
    // The day before names the sites that were expected, even those that then recorded nothing.
    if (!day || *day + 48h <= from || *day >= to) continue;
    if (name.ends_with(kSuffix)) {
      reader.read_sealed(path);
    } else if (name.ends_with(kUnsealedSuffix)) {
      reader.read_unsealed(path);
    } else {
      throw std::runtime_error(path.string() + " was written by a newer lockstep; use that one");
    }
  }
  return reader.finish();
}

std::optional<std::string> feed_of_folder(const fs::path& folder) {
  for (const fs::path& path : files_in(folder)) {
    if (const auto seal = read_seal(path)) return seal->signer.feed;
  }
  return std::nullopt;
}

}  // namespace lockstep
