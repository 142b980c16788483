#pragma once

// An upgrade ends the process that was started, and some supervisors then end all that it has left.

#include <sys/types.h>

#include <filesystem>
#include <string_view>

namespace lockstep {

/// In an operator's words. It is empty unless `proc` shows that a successor would end with `node`.
std::string_view why_no_process_outlives(pid_t node, const std::filesystem::path& proc = "/proc");

}  // namespace lockstep
