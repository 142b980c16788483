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
  /// What `table` would undo all the same: a withdrawn right that it gives anew or by another name,
  /// and the work of `site`, `group` and `trust`, which does not lie over a plan.
  std::string undone;
};

/// Nothing if the last plan is neither in the log nor `last_signed`, the desk's latest file.
std::optional<Overlay> lay_over(const Rights& plan, const DecisionLog& log,
                                const RightsFile& last_signed);

/// The facts of Overlay::table, if `running` were in force and `last` were its plan.
FactMap table_under_next_plan(const FactMap& running, const FactMap& last, const Rights& next);

/// Puts `table` into force, which is `plan` or its Overlay's, and notes what the plan itself says.
std::vector<Edit> edits_for_plan(const FactMap& facts, const FiledTable& plan, const Rights& table);

/// The grants, sites, groups and clocks of the plan in force, if `apply` has noted them.
std::optional<FactMap> noted_plan_in(const FactMap& facts);

}  // namespace lockstep
