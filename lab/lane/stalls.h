#pragma once

#include <thread>
#include <vector>

namespace lockstep::lab {

/// Takes this process's processors away now and then, as a busy host does, for as long as the
/// threads live. Spells of three kinds take turns: many short stalls of all processors, long stalls
/// of all, and stalls of each by itself. It takes real-time priority.
[[nodiscard]] std::vector<std::jthread> stall_processors();

}  // namespace lockstep::lab
