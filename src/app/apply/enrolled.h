#pragma once

// What `apply` does, with the admitting key, for the hosts that have enrolled; see enrol/code.h.

#include "app/plan/rollout.h"
#include "core/log/log.h"

namespace lockstep {

/// Certifies the key that each has claimed, in its folder and in `list`. The plan then takes that
/// to the host like any renewal.
void certify_enrolled(const FactMap& facts, const RevocationSet& revoked,
                      const Authority& authority, const Layout& layout, Admissions& list,
                      UtcTime now);

/// Ends the keys that those hosts began with, and clears away the tickets that can serve no more.
/// It has no edits if there are none.
Change change_to_retire(const FactMap& facts, const Authority& authority, const Admissions& list);

}  // namespace lockstep
