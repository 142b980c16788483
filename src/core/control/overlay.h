#pragma once

// What `grant` and `withdraw` have changed lies over the plan: it is the difference between the
// grants in force and those of the last plan. `apply` lays that difference over the next plan, and
// proposes the result as plain edits. So servers need no rule for it, and all releases agree.

#include "core/control/rights_file.h"
#include "core/log/log.h"

namespace lockstep {

/// Its texts are indented lines for the operator.
struct Overlay {
  /// The plan, with the grants and withdrawals that still lie over it.
  Rights table;
  /// The grants and withdrawals that lie over the plan. A grant ends once the plan states it, or
  /// drops its holder, feed or match. A withdrawal ends once the plan no longer states that right.
  std::string kept;
  /// What `table` would undo all the same, by comparison.h, and the work of `site`, `group` and
  /// `trust`, which does not lie over a plan.
  std::string undone;
  /// The parts of other matches that sites would get, since the plan moves a match that they have
  /// by a command.
  std::string overlaps;
};

/// Nothing if the last plan is neither in the log nor `last_signed`, the desk's latest file. What
/// is over by `date` stands in no plan's way.
std::optional<Overlay> lay_over(const Rights& plan, const DecisionLog& log,
                                const RightsFile& last_signed, UtcTime date = {});

/// The facts of Overlay::table, if `running` were in force and `last` were its plan.
FactMap table_under_next_plan(const FactMap& running, const FactMap& last, const Rights& next);

/// What edits_for_plan() would do to the rights and the matches' ends.
std::vector<Edit> edits_for_next_table(const FactMap& facts, const Rights& table, UtcTime date);

/// Among the Change::stated of a plan that was to drop all that lay over the last.
inline constexpr std::string_view kDropsOverlay = "drops-overlay";

/// Puts `table` into force, which is `plan` or its Overlay's, and notes what the plan itself says.
std::vector<Edit> edits_for_plan(const FactMap& facts, const FiledTable& plan, const Rights& table,
                                 UtcTime date = {});

/// The grants, sites, groups and clocks of the plan in force, if `apply` has noted them.
std::optional<FactMap> noted_plan_in(const FactMap& facts);

}  // namespace lockstep
