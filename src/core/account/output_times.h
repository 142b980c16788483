// An output that is not there records nothing, just like one whose record is lost. So an edge tells
// when each opens and closes.
#pragma once

#include "core/account/axis.h"

namespace lockstep {

/// When `host` did not have one of the outputs in its record.
Spans times_without(const HostRecord& host, const std::string& output, const Axis& axis);

}  // namespace lockstep
