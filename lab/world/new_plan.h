#pragma once

#include "core/log/entry.h"
#include "lab/world/world.h"

namespace lockstep::lab {

/// What `lockstep apply` would hand the log: the table anew, and `part_of` each host. `date` is
/// that of the keys, and the parts' version is later by as much as `plan` begins after the nodes.
Change new_plan(const World& world, const Fault& plan, const FactMap& facts, UtcTime date,
                const std::function<Bytes(NodeIndex, const Credentials&)>& part_of);

}  // namespace lockstep::lab
