// How long the as-run record is kept, and whether its disk has room for more. Days go whole, and
// the oldest first, so what is left still proves its seals.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "core/crypto/credentials.h"

namespace lockstep {

/// Any one host's date may be wrong, so this is the latest that this host and most of its peers
/// have reached. A host without peers has none.
std::optional<UtcTime> date_to_delete_by(UtcTime own, std::vector<UtcTime> peers);

/// Removes the days that had ended `kept` before `date`, and returns them. It leaves the newest
/// day, and restored backups in folders below. A `date` outside the life of the node's `key` may be
/// wrong, so then it removes nothing. Throws std::system_error.
std::vector<std::string> remove_old_days(const std::filesystem::path& folder, Duration kept,
                                         UtcTime date, const Certificate& key);

/// The last day that has been removed in that way, or else empty.
std::string last_removed_day(const std::filesystem::path& folder);
/// The same, of it or any folder below.
std::string last_removed_day_with_backups(const std::filesystem::path& folder);

/// In words, if `free_bytes` would not hold a week like the larger of the record's last two days.
std::optional<std::string> warning_of_room(const std::filesystem::path& folder,
                                           std::uint64_t free_bytes);

}  // namespace lockstep
