#pragma once

// The table lists no operators. So that a folder or a key which has never heard of one can still
// end their powers, a plan's entry names them, in facts that stay with the servers.

#include "core/control/revocations.h"
#include "core/log/log.h"

namespace lockstep {

/// Makes `keys` the operators' keys that the log lists.
std::vector<Edit> edits_for_operators(const FactMap& facts, std::span<const Certificate> keys);

/// By name, the newest key of each operator who is listed or has signed an entry, unless it is
/// revoked.
std::map<std::string, Certificate> known_operators(const DecisionLog& log,
                                                   const PublicKey& authority,
                                                   const RevocationSet& revoked);

}  // namespace lockstep
