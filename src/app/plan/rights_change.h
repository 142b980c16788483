#pragma once

// A table of rights is replaced whole, so whoever signs one can change more than they meant to.
// This says what a new table would do to each edge, whichever way the two tables put it.

#include "core/control/signed_rights.h"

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

/// How a file's table stands towards the tables that a node holds.
struct FiledRights {
  enum class Kind : std::uint8_t {
    /// It is in force, or the rights in force were made from it or have replaced it.
    kNothingNew,
    /// It was made from the rights in force, or there are none.
    kSuccessor,
    /// Its maker did not know of them, and cannot have meant what it would change.
    kUnforeseen,
    /// A later run of the plan has replaced it.
    kOvertaken,
  };

  Kind kind = Kind::kSuccessor;
  /// For the last two, how it differs.
  std::string changes;

  static FiledRights of(std::span<const ControlRecord> running,
                        const std::vector<ControlRecord>& file);
};

}  // namespace lockstep
