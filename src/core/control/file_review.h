#pragma once

// A plan or a rights file replaces the whole table, so one that was not made from the table in
// force may undo someone's change. These compare the facts themselves: a change that gives or takes
// no right today will once its site or group is granted more.

#include "core/control/rights_file.h"
#include "core/log/entry.h"

namespace lockstep {

/// An indented line for each difference in what `grant`, `withdraw`, `group`, `site` and `trust`
/// can change. The place of a host or group that is new in `wanted` undoes none of those.
std::string describe_rights_changes(const Rights& running, const Rights& wanted);
/// describe_rights_changes(), with the matches, hosts and feeds that come, go or change.
std::string describe_plan_changes(const Rights& running, const Rights& wanted);

/// For whoever hands a file to the log. It is stricter than FileStanding::of(), by which stored
/// entries are replayed, and which therefore cannot change. Without the log's `history`, it cannot
/// tell what is new from what someone has removed.
FileStanding standing_of_proposal(const FiledTable& file, const FactMap& in_force,
                                  std::span<const SignedEntry> history = {});

}  // namespace lockstep
