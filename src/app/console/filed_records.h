#pragma once

#include "app/config/config.h"
#include "core/control/control.h"

namespace lockstep {

/// Puts into force the revocations and rights that a node's file names. Returns what was refused
/// and why, which it has logged too.
std::string issue_filed_records(LocalTime now, const Config& config, Control& control,
                                EventSink& events);

}  // namespace lockstep
