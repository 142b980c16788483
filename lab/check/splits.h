#pragma once

// The smaller side of a split may stall, if it says so. The sides follow from the faults alone, so
// no line in a log can excuse the side that should play.

#include "lab/check/outages.h"

namespace lockstep::lab {

/// For each node, the times in which it reached no source but one on the smaller side of a split,
/// and had logged that it was stalled for want of the lease.
std::vector<std::vector<Outage>> find_stalls_in_splits(const Record& record);

}  // namespace lockstep::lab
