#pragma once

// What an operator's token that is limited to some feeds may change. The rule goes by the facts
// that a change edits, and not by the request, so it holds for every command, a new one too.

#include "app/api/tokens.h"
#include "core/log/facts.h"

namespace lockstep {

/// Each throws ApiFailure.
void require_feed(const ApiToken& token, std::string_view feed);
/// A match is the token's if all its feeds are.
void require_match(const ApiToken& token, const FactMap& facts, std::string_view match);
void require_feed_or_match(const ApiToken& token, const FactMap& facts, std::string_view name);
void require_own_edits(const ApiToken& token, const FactMap& facts, std::span<const Edit> edits);

}  // namespace lockstep
