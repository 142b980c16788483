// The names of states and the timeline's sentences, in one place so that the wall, the terminal and
// the metrics use the same words. Scripts and alerts match on the names, so those do not change.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "app/status/timeline.h"

namespace lockstep {

/// In the order of NodeState.
inline constexpr std::array<std::string_view, 9> kStateNames{"starting", "live",    "standby",
                                                             "no_input", "off_air", "stalled",
                                                             "draining", "idle",    "no_right"};
static_assert(kStateNames.size() == static_cast<size_t>(NodeState::kNoRight) + 1);

std::string_view state_name(NodeState state);
/// The same, or "no_output", or the standing of a node that does not answer.
std::string_view state_name(const NodeView& node);
/// "live" if any host delivers; otherwise the state of the host that is nearest to it.
std::string_view state_name(const SiteView& site, const ClusterSnapshot& cluster);
std::string_view severity_name(Severity severity);

/// "1 frame", "2 frames".
std::string counted(std::uint64_t count, std::string_view noun);

/// Whether any of `names` has `sought` in it, in either case.
bool mentions(std::initializer_list<std::string_view> names, std::string_view sought);

/// "2.5 s", "3 min".
std::string length_text(Duration length);

/// One line of the timeline.
std::string describe(const Incident& incident, UtcTime date);
/// How many of the incident's nodes moved to each new parent.
std::map<std::string, size_t> moves_of(const Incident& incident);

}  // namespace lockstep
