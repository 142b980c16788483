#pragma once

// A source that takes the place of a revoked one finds only that one's record at the running nodes.
// The record binds nobody, since a thief may have signed it. But edges have played its numbers, and
// it costs nothing to go on above them, as long as they leave room.

#include "core/feed/signed_epoch.h"
#include "core/source/intake.h"

namespace lockstep {

/// Whether a source could have got so far, so that nothing which goes on from there can overflow.
bool is_within_reason(const Beacon& beacon);

/// What that source's clock would read now. `date` is ours, and `input_zero` what that clock would
/// give a frame captured at LocalTime{} if it read 0 now.
FeedTime time_after(const Beacon& last, const Intake& intake, UtcTime date, FeedTime input_zero);

}  // namespace lockstep
