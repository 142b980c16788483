#pragma once

// Whoever replaces a table of rights can change more than they meant to. This says what a new table
// would do to each edge, whichever way the two tables put it.

#include "core/control/rights.h"

namespace lockstep {

struct RightChange {
  /// Any of them may be kEvery, as `feed` may be.
  std::vector<std::string> edges;
  std::string feed;
  Period period;
  bool is_gain = false;
};

std::vector<RightChange> changes_between(const Rights& from, const Rights& to);

/// An indented line for each feed and period that is gained or lost.
std::string describe(std::span<const RightChange> changes);

/// The same for all changes, with the sites and trusted clocks that `to` lacks.
std::string describe_changes(const Rights& from, const Rights& to);

/// The same, with the hosts that leave the plan.
std::string describe_replacement(const Rights& from, const Rights& to);

/// Whether the two say the same, however they came about.
bool is_same_plan(Rights one, const Rights& other);

}  // namespace lockstep
