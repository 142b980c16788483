// Standby is a fact about a site. A host calls a feed standby if nothing there wants it, but the
// site may have been taking it by name at another host, or from this one's last process.
#pragma once

#include "core/account/owed.h"

namespace lockstep {

/// When the site wanted the feed whatever its channel showed, as far as this host's record tells.
/// An edge's outputs are in its file, so that lasts from the start of its right until it says
/// otherwise. A taker's receiver is missed until the right ends.
Spans wanted_by_name(const std::string& name, const HostRecord& host, const Axis& axis,
                     const Entitlement& entitlement);

/// Makes gaps of the frames that stood by in those times.
void miss_standby(Coverage& frames, const Spans& wanted);

}  // namespace lockstep
