#pragma once

#include <filesystem>

#include "lab/check/report.h"
#include "lab/world/world.h"

namespace lockstep::lab {

/// Has the checker judge a run on real machines from their records, which may come in any order.
/// A record that stops early counts as the death of its machine, until that machine's next record.
/// The scenario's `cut` and `isolate` faults are taken to have happened at their times.
/// Throws if a node has no record. `log` gets every node's lines on true time, unless it is empty.
/// If no record reaches the end, the run is judged as far as they go, and fails as `unfinished`.
/// `tables` gets match_tables().
Report judge_records(const World& world, const std::vector<std::filesystem::path>& files,
                     const std::filesystem::path& log = {}, std::ostream* tables = nullptr);

}  // namespace lockstep::lab
