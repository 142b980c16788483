// A hub's death darkens sixty takers, and is one fault. This finds the sites and hosts whose
// trouble is another's, so that the alerts can name the cause once. When in doubt it names no
// cause, and the site has an alert of its own.
#pragma once

#include "app/status/snapshot.h"

namespace lockstep {

/// By site or host: the host or region that has failed it, or else the feed's input.
std::map<std::string, std::string> shared_causes(const Snapshot& snapshot);

}  // namespace lockstep
