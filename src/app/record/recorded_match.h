// The leading source puts each match on record, so a backup of the record alone gives its report,
// and so does a source whose plan no longer has it.
#pragma once

#include <filesystem>
#include <map>

#include "core/account/entry.h"
#include "core/control/rights.h"

namespace lockstep {

/// By name, each as it was last recorded in any of these folders. It checks no seal, so the caller
/// must find the match again among the entries that it trusts.
std::map<std::string, Rights::Match> recorded_matches(
    const std::vector<std::filesystem::path>& folders);

bool is_record_of(const Rights::Match& match, const NodeEntry& named);

}  // namespace lockstep
