#pragma once

#include <string_view>

namespace lockstep {

/// A Watchdog's alarm. Logs `stuck` on standard error and exits with a failure, so that the service
/// starts the node again.
[[noreturn]] void end_stuck_node(std::string_view stack);

}  // namespace lockstep
