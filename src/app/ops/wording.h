#pragma once

#include <string>
#include <vector>

#include "core/telemetry/cluster_view.h"

namespace lockstep {

/// "live", "no_input" and so on, as in JSON and metrics.
std::string_view state_name(NodeState state);
/// The same, or "silent" or "stopped".
std::string_view state_name(const NodeView& node);
std::string_view severity_name(Severity severity);

/// "1 frame", "2 frames".
std::string counted(std::uint64_t count, std::string_view noun);

/// One line of the timeline.
std::string describe(const Incident& incident);

}  // namespace lockstep
