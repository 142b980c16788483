#pragma once

#include <filesystem>
#include <map>

#include "core/control/rights.h"

namespace lockstep {

/// A match of the latest plan that is stored in any of the state folders. Throws std::runtime_error
/// if that has none of this name.
Rights::Match stored_match(const std::vector<std::filesystem::path>& state_dirs,
                           const std::string& name);

/// Up to when each node's keys are revoked, as far as the node with this state folder has heard.
/// Throws std::runtime_error if what it stored cannot be read.
std::map<std::string, UtcTime> stored_revocations(const std::filesystem::path& state_dir);

}  // namespace lockstep
