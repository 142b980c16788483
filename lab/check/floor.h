#pragma once

// The least latency and wire that a run's world allows, whatever the design.
//
// It models a courier that knows every path, asks for nothing, and changes its route at the instant
// of a failure. Failures count if they silence a source or a relay; lines that narrow do not.

#include "lab/check/record.h"

namespace lockstep::lab {

/// Of one feed, as if it had the uplinks to itself. Nothing if no frame was measured.
std::optional<Floor> floor_of(const Record& record, Measured measured);

}  // namespace lockstep::lab
