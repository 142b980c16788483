#pragma once

// A program is installed by replacing its file, or a link on the way to it, while the old one runs.

#include <cstdint>
#include <filesystem>

namespace lockstep {

/// That name opens this program even after a package has replaced its file.
inline constexpr const char* kOwnProgram = "/proc/self/exe";

/// The path that this program was started by, whatever lies there now.
std::filesystem::path installed_program();

/// Tells one file from another. It is 0 if there is none.
std::uint64_t identity_of(const std::filesystem::path& file);

}  // namespace lockstep
