#pragma once

// What a node asks of a server, and when.

#include "core/feed/messages.h"
#include "core/tree/candidate.h"
#include "core/tree/context.h"

namespace lockstep {

/// From a parent's death until the standby's first packet arrives, its round trip aside.
inline constexpr Duration kFailoverTime = 120ms;

PathTerms terms_for(const TreeContext& context, const Candidate& server, const Demand& demand);

/// Reports all that this node lacks, if a report is due.
void send_feedback(LocalTime now, TreeContext& context, Candidate& server, const Demand& demand,
                   Request request);

/// Asks the standby for the holes that are about to be too old for it to fill, if there are any.
bool send_hedge(LocalTime now, TreeContext& context, Candidate& standby, const Demand& demand);

void send_release(LocalTime now, TreeContext& context, Candidate& server);

}  // namespace lockstep
