#pragma once

#include "core/node/parts.h"
#include "core/node/status.h"

namespace lockstep {

NodeStatus describe(LocalTime now, const NodeParts& parts);

}  // namespace lockstep
