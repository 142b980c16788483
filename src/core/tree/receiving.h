#pragma once

#include "core/tree/candidate.h"
#include "core/tree/context.h"

namespace lockstep {

/// Puts data or parity from `server` into the feed, and notes what it shows of the server.
void receive_from(LocalTime now, TreeContext& context, Candidate& server, bool is_heeded,
                  ByteView message);

/// The server sent what the source did not sign. Each offence is held against it twice as long.
void distrust(LocalTime now, Candidate& server);

}  // namespace lockstep
