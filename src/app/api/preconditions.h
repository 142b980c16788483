#pragma once

// What must hold in the log for a call to go on. A change checks that again on the very head that
// its entry follows.

#include "app/api/call.h"

namespace lockstep {

/// Throws ApiFailure unless the last decision in the log is at or before that entry. A call that a
/// proxy has held up looks like a new one, so only its caller can say what it was made from.
void require_nothing_after(const DecisionLog& log, std::uint64_t entry);

/// Throws ApiFailure if the log has revoked the call's token, or has gone on from its `after`.
void require_preconditions(const ApiCall& call, const DecisionLog& log);

}  // namespace lockstep
