#include "app/record/retention.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <ranges>

#include "app/record/as_run_seal.h"
#include "core/base/utc_text.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kDaysOfNotice = 7;
/// It needs no seal, since anybody may remove a whole day, and reports then say so.
constexpr const char* kLastRemoved = "deleted-until";

std::map<std::string, std::vector<fs::path>> files_by_day(const fs::path& folder) {
  std::map<std::string, std::vector<fs::path>> days;
  if (!exists(folder)) return days;
  for (const fs::path& path : as_run_files_in(folder)) {
    const AsRunName name(path);
    if (path == folder / path.filename() && name.version != 0 && parse_utc(name.day))
      days[name.day].push_back(path);
  }
  return days;
}

void note_removed(const fs::path& folder, const std::string& day) {
  if (day <= last_removed_day(folder)) return;
  const fs::path draft = (folder / kLastRemoved) += ".new";
  write_durably(draft, 0, day);
  fs::rename(draft, folder / kLastRemoved);
}

}  // namespace

std::optional<UtcTime> date_to_delete_by(UtcTime own, std::vector<UtcTime> peers) {
  if (peers.empty()) return std::nullopt;
  const auto reached_by_most = peers.begin() + ((std::ssize(peers) - 1) / 2);
  std::ranges::nth_element(peers, reached_by_most);
  return std::min(own, *reached_by_most);
}

std::vector<std::string> remove_old_days(const fs::path& folder, Duration kept, UtcTime date,
                                         const Certificate& key) {
  std::vector<std::string> removed;
  if (date < key.issued || date > key.expires) return removed;
  const auto days = files_by_day(folder);
  for (const auto& [day, files] : days) {
    if (day == days.rbegin()->first || parse_utc(day).value() + 24h > date - kept) break;
    try {
      note_removed(folder, day);
    } catch (const std::system_error&) {
      // The disk may be full. The seals stay until the note is made, so that it is tried again.
      for (const fs::path& file : files) fs::remove(file);
      note_removed(folder, day);
    }
    for (const fs::path& file : files) {
      fs::remove(file);
      fs::remove(seal_path(file));
    }
    removed.push_back(day);
  }
  return removed;
}

std::string last_removed_day(const fs::path& folder) {
  std::string day;
  std::ifstream(folder / kLastRemoved) >> day;
  return parse_utc(day) ? day : "";
}

std::string last_removed_day_with_backups(const fs::path& folder) {
  std::set folders{folder};
  for (const fs::path& file : as_run_files_in(folder)) folders.insert(file.parent_path());
  return std::ranges::max(folders | std::views::transform(last_removed_day));
}

std::optional<std::string> warning_of_room(const fs::path& folder, std::uint64_t free_bytes) {
  const auto days = files_by_day(folder);
  std::uint64_t daily = 0;
  for (const auto& [day, files] : days | std::views::reverse | std::views::take(2)) {
    std::uint64_t bytes = 0;
    for (const fs::path& file : files) bytes += size_of(file);
    daily = std::max(daily, bytes);
  }
  if (free_bytes >= daily * kDaysOfNotice) return std::nullopt;
  return fmt::format(
      "the state disk has room for under {} more days of the as-run record: free some, or set "
      "keep_records",
      (free_bytes / daily) + 1);
}

}  // namespace lockstep
