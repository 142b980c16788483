#pragma once

// The frames that a source's cut from one leg to another may cost. An edge must have logged the
// break, but only the world's facts say how long it may be.

#include "lab/check/record.h"

namespace lockstep::lab {

/// The slots that `edge` did not play for such a cut. The record's inputs must not be levelled.
std::set<size_t> slots_lost_in_cuts(const Record& record, const NodeRecord& edge);

}  // namespace lockstep::lab
