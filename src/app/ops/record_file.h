#pragma once

// The as-run record on disk: a folder with a file for each UTC day, and a line of JSON for each
// entry. The format's version is in the file's name.

#include <filesystem>
#include <functional>
#include <span>

#include "core/telemetry/entry.h"

namespace lockstep {

/// Where a node with this state folder keeps its record.
std::filesystem::path record_folder(const std::filesystem::path& state_dir);

/// Returns once the entries are on disk; throws std::system_error if they may not be.
void append_entries(const std::filesystem::path& folder, std::span<const SiteEntry> entries);

/// Visits at least the entries that reach into the span, and returns how many lines were damaged.
/// Throws if the folder cannot be read, or holds a format that is newer than this program.
size_t read_entries(const std::filesystem::path& folder, UtcTime from, UtcTime to,
                    const std::function<void(const SiteEntry&)>& visit);

}  // namespace lockstep
