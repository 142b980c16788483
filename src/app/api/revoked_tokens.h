#pragma once

// A state folder from a backup would bring revoked tokens back. So the log of decisions has each
// revocation too, under the token's hash, and the API obeys both.

#include "app/api/remote_log.h"
#include "app/api/tokens.h"

namespace lockstep {

/// Throws ApiFailure.
void refuse_if_revoked_in(const FactMap& facts, const ApiToken& token);
/// The same by the log as it was last read. Only the log shows whether the store is old, so no
/// token is good until most keepers have once vouched for a reading.
void refuse_unless_known_good(RemoteLog& log, const ApiToken& token);

/// Gives each of the store and the log the revocations that only the other has. `by` is the token
/// that asks for it, if any. Returns a line if the log may still lack one, and otherwise nothing.
std::string share_revocations(const TokenStore& tokens, RemoteLog& log, const std::string& by = {});

}  // namespace lockstep
