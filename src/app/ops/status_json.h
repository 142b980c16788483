#pragma once

#include <span>
#include <string>

#include "app/ops/settings.h"
#include "app/ops/snapshot.h"

namespace lockstep {

/// What the wall and `lockstep status` show; docs/operations.md lists the keys.
std::string status_json(const Snapshot& snapshot, std::span<const Monitor> monitors);

}  // namespace lockstep
