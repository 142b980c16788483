#pragma once

#include <map>
#include <string>
#include <vector>

#include "app/ops/timeline.h"

namespace lockstep {

/// "live", "no_input" and so on, as in JSON and metrics.
std::string_view state_name(NodeState state);
/// The same, or "no_output", or the standing of a node that does not answer.
std::string_view state_name(const NodeView& node);
/// "live" if any host delivers; otherwise the state of the host that is nearest to it.
std::string_view state_name(const SiteView& site, const ClusterSnapshot& cluster);
std::string_view severity_name(Severity severity);

/// "1 frame", "2 frames".
std::string counted(std::uint64_t count, std::string_view noun);

/// One line of the timeline.
std::string describe(const Incident& incident, UtcTime date);
/// How many of the incident's nodes moved to each new parent.
std::map<std::string, size_t> moves_of(const Incident& incident);

}  // namespace lockstep
