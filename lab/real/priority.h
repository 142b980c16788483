#pragma once

#include "os/net/scheduling.h"

namespace lockstep::lab {

/// The network and the encoder are no part of a node's machine, so its work must not starve them.
inline constexpr Priority kWorldPriority{15};
/// Above everything, so that it sees the machine's stalls and not the lab's load.
inline constexpr Priority kStallMeterPriority{30};

}  // namespace lockstep::lab
