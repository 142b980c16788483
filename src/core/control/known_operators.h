#pragma once

// The table lists no operators. So that a folder or a key which has never heard of one can still
// end their powers, a plan's entry names them, in facts that stay with the servers.

#include "core/control/revocations.h"
#include "core/log/log.h"

namespace lockstep {

/// Makes `keys` the operators' keys that the log lists, as of `date`.
std::vector<Edit> edits_for_operators(const FactMap& facts, std::span<const Certificate> keys,
                                      UtcTime date);

/// Whether it is an operator's key that was made before the log's list, which lacks its name. A
/// folder from a backup cannot revoke an operator of whom neither it nor the log has heard.
bool is_left_out_of_operators(const Certificate& key, const FactMap& facts);

/// By name, the newest key of each operator who is listed or has signed an entry, unless it is
/// revoked.
std::map<std::string, Certificate> known_operators(const DecisionLog& log,
                                                   const PublicKey& authority,
                                                   const RevocationSet& revoked);

}  // namespace lockstep
