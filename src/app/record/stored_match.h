#pragma once

#include <filesystem>
#include <map>

#include "core/account/entry.h"
#include "core/control/rights.h"

namespace lockstep {

struct StoredMatches {
  std::vector<Rights::Match> matches;
  LogPlace decided;
};

/// The matches of the latest plan that is stored in any of the state folders.
StoredMatches stored_matches(const std::vector<std::filesystem::path>& state_dirs);

/// Up to when each node's keys are revoked, as far as the node with this state folder has heard.
/// Throws std::runtime_error if what it stored cannot be read.
std::map<std::string, UtcTime> stored_revocations(const std::filesystem::path& state_dir);

}  // namespace lockstep
