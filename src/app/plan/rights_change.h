#pragma once

// A table of rights is replaced whole, so whoever signs one can change more than they meant to.
// This says what a new table would do to each edge, whichever way the two tables put it.

#include "core/control/rights.h"

namespace lockstep {

struct RightChange {
  /// Or kEvery, as `feed` may be.
  std::string edge;
  std::string feed;
  Period period;
  bool is_gain = false;
};

std::vector<RightChange> changes_between(const Rights& from, const Rights& to);

/// An indented line for each feed and period that is gained or lost.
std::string describe(std::span<const RightChange> changes);

/// The same for all changes, with the sites and trusted clocks that `to` lacks.
std::string describe_changes(const Rights& from, const Rights& to);

/// Whether the two say the same, however they came about.
bool is_same_plan(Rights one, const Rights& other);

/// What the table in `next` would change, if it was not made from the one in `running`, so that its
/// maker cannot have meant it. Empty if it was, if it changes nothing, or if it is too old to.
std::string unforeseen_changes(std::span<const ControlRecord> running,
                               std::span<const ControlRecord> next);

}  // namespace lockstep
