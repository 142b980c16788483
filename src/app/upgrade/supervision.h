#pragma once

// An upgrade ends the process that was started, and some supervisors then end all that it has left.
// Others limit the tasks of the old and the new process together.

#include <sys/types.h>

#include <filesystem>
#include <string_view>

namespace lockstep {

/// In an operator's words. It is empty unless `proc` shows that a successor would end with `node`.
std::string_view why_no_process_outlives(pid_t node, const std::filesystem::path& proc = "/proc");

/// The threads of `node` and of its children, but for this process's own.
size_t tasks_of(pid_t node, const std::filesystem::path& proc = "/proc");

}  // namespace lockstep
