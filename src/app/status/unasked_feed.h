// A source that has restarted leads a feed again only once another node has answered for that feed,
// and none does while no edge draws it. Until then the feed has no date and no telemetry, which is
// no fault. So its status is made from what the host knows: its date, the plan and the check-ins.
#pragma once

#include "app/status/snapshot.h"

namespace lockstep {

/// Leaves any other feed as it is, but for giving a starting source its host's date.
void describe_if_unasked(Snapshot& feed);

}  // namespace lockstep
