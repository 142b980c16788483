// `lockstep status` is drawn from the status port's JSON and nothing else, so the terminal and the
// wall cannot disagree.
#pragma once

#include <string>

#include "app/record/json.h"

namespace lockstep {

/// The wall for a terminal, from a node's /status.json. Unless `all`, long lists keep their worst.
/// `board` is its /matches.json, or null.
std::string status_text(const Json& status, bool all, const Json& board = {});
/// Likewise from /feeds.json, with a line for each feed.
std::string overview_text(const Json& overview, bool all, const Json& board = {});

}  // namespace lockstep
