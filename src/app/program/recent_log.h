#pragma once

// A node's log goes to standard error, from where it cannot be read back. So its last lines are
// also kept in the state folder, for `lockstep logs`, and outlast a crash or an upgrade.

#include <filesystem>
#include <string>

namespace lockstep {

/// A line that cannot be written is lost. Both of these may block.
void add_to_recent_log(const std::filesystem::path& state_dir, std::string_view line);
/// The last whole lines: at most so many, and of at most so many bytes.
std::string read_recent_log(const std::filesystem::path& state_dir, size_t lines, size_t bytes);

}  // namespace lockstep
