#pragma once

// Reads the decisions in a state folder, whether or not its node runs.

#include <filesystem>

#include "core/control/fact_keys.h"
#include "core/log/entry.h"

namespace lockstep {

inline constexpr const char* kRevocationsFile = "controls";
inline constexpr const char* kLogFile = "decisions";

/// The revocations, and whatever a release before the log has left beside them. It checks no
/// signature.
std::vector<ControlRecord> stored_records(const std::filesystem::path& state_dir);

struct StoredFacts {
  FactMap facts;
  Position position;
};

/// Those of the latest log among the folders, or else what an edge's view or an earlier release has
/// left.
StoredFacts stored_facts(std::span<const std::filesystem::path> state_dirs);

}  // namespace lockstep
