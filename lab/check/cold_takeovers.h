#pragma once

// A standby that is not level with the leader takes over by a cut. The world's facts say whether it
// was level, and how long that cut may last.

#include "lab/check/record.h"

namespace lockstep::lab {

/// The frames that `edge` lost in such cuts, and logged. Any beyond a cut's bound are left out.
std::set<size_t> slots_lost_in_cold_takeovers(const Record& record, const NodeRecord& edge);

}  // namespace lockstep::lab
