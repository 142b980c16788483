#pragma once

// How candidates compare. Costs are times, lower being better: roughly how late a repaired symbol
// arrives, plus penalties.

#include "core/tree/candidate.h"
#include "core/tree/context.h"

namespace lockstep {

/// Whether it is alive and carries the feed, along a path that does not run through this node.
bool can_feed(LocalTime now, const TreeContext& context, const Candidate& candidate);

/// Whether a frame through it can reach this node's edges by the deadline, with `rounds` of repair.
bool is_in_time(const TreeContext& context, const Candidate& candidate, const Demand& demand,
                int rounds);

Duration cost_as_parent(const TreeContext& context, const Candidate& candidate);

/// Apart from where the parent's other children would go.
Duration cost_as_standby(const TreeContext& context, const Candidate& candidate,
                         const Candidate& parent, const Demand& demand);

/// What it costs that the parent's other children would go to `candidate` too.
Duration cost_of_crowding(const Candidate& candidate, const Siblings& siblings);

}  // namespace lockstep
