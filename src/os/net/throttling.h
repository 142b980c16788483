#pragma once

// A container's or a unit's limit on processor time stops all of a process's threads for up to
// 100 ms at once. Only the counts of its control groups tell that from a busy host.

#include <filesystem>
#include <optional>

#include "core/base/time.h"

namespace lockstep {

/// How long this process's control group, and those above it, have been stopped in all. Nothing if
/// no count can be read. `root` holds /proc and /sys.
std::optional<Duration> time_throttled(const std::filesystem::path& root = "/");
/// The least of those groups' limits, in cores. Infinite if they have none.
double processor_quota(const std::filesystem::path& root = "/");

}  // namespace lockstep
