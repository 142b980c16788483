#pragma once

// Whoever replaces a table of rights can change more than they meant to. This says what a new table
// would do to each edge, whichever way the two tables put it.

#include <functional>

#include "core/control/rights.h"
#include "core/log/facts.h"

namespace lockstep {

struct RightChange {
  /// Any of them may be kEvery, as `feed` may be.
  std::vector<std::string> edges;
  std::string feed;
  Period period;
  bool is_gain = false;
  /// For a loss, the narrower or wider rights by which some of those edges keep a part of it.
  std::vector<RightChange> kept;
};

std::vector<RightChange> changes_between(const Rights& from, const Rights& to);

/// An indented line for each feed and period that is gained, lost, or kept of what is lost.
std::string describe(std::span<const RightChange> changes);

/// describe() for all changes, with the sites and trusted clocks that `to` lacks.
std::string describe_changes(const Rights& from, const Rights& to);

/// describe_changes(), with the hosts that leave the plan.
std::string describe_replacement(const Rights& from, const Rights& to);
/// The grants that `to` drops or adds, and its changes to groups. One that changes no right today
/// would once a wider grant is withdrawn, a match is extended, or the group is granted more.
std::string describe_hidden_changes(const Rights& from, const Rights& to);

/// It changes no match, and returns what it has done, in words.
using RightsEdit = std::function<std::string(Rights&)>;
/// Shows `edit` each match with the end that is in force by `facts`, which are empty for a file.
/// The table keeps the planned ends, since a table that changed them would undo `extend` and `end`.
std::string edit_by_present_times(const FactMap& facts, Rights& table, const RightsEdit& edit);

/// Whether the two say the same, however they came about.
bool is_same_plan(Rights one, const Rights& other);

}  // namespace lockstep
