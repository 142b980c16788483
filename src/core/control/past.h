#pragma once

// No change alters what has begun or ended. The table says nothing of when it was made, so whatever
// is worked out from it would change with it, back to the first day. A change therefore carries the
// facts that keep the past as it was. Most changes need none.
//
// For a rights file each server works them out as it reads the log, and all must come to the same
// bytes. So a change to what is stored needs a new field in FiledDocument.

#include "core/control/schedule.h"
#include "core/log/entry.h"

namespace lockstep {

/// A match's end counts as part of the table.
[[nodiscard]] bool changes_table(const Edit& edit);

/// Adds those facts to `edits`, which are to be made to `facts` at `date`. Returns its work: how
/// many offers of the table it has looked at.
size_t keep_past(const FactMap& facts, std::vector<Edit>& edits, UtcTime date,
                 Schedule::Waiting waiting = Schedule::Waiting::kGoesOn);

}  // namespace lockstep
