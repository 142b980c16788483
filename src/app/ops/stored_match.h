#pragma once

#include <filesystem>

#include "core/control/rights.h"

namespace lockstep {

/// A match of the latest plan that is stored in any of the state folders. Throws std::runtime_error
/// if that has none of this name.
Rights::Match stored_match(const std::vector<std::filesystem::path>& state_dirs,
                           const std::string& name);

}  // namespace lockstep
