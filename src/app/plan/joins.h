#pragma once

// Whom each host calls first.
//
// One running server is enough to learn the rest, so a host gets a few relays: some of its own
// region, and some elsewhere in case that region is cut off. They are ranked by a hash of both
// names. That spreads the calls, and a new relay changes few hosts' files.

#include "app/plan/plan.h"

namespace lockstep {

/// `hosts` includes `host`.
std::vector<HostPort> choose_joins(const PlannedHost& host, const std::vector<PlannedHost>& hosts);

}  // namespace lockstep
