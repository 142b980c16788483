#pragma once

#include "lab/field/field_record.h"
#include "lab/world/world.h"

namespace lockstep::lab {

/// What a long run is read for: each site's misses, each host's beside its own stalls, and each
/// process's memory over time. `lives` is by NodeIndex, and `report` is the checker's of them.
std::string match_tables(const World& world, const Report& report,
                         const std::vector<std::vector<FieldRecord>>& lives);

}  // namespace lockstep::lab
