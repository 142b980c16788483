#pragma once

// A match stays the same one while it keeps its name, or else its kick-off and its feeds.
// What commands have done to it goes with it from one plan to the next.

#include "core/control/fact_keys.h"

namespace lockstep {

/// By the former name.
using Renames = std::map<std::string, std::string>;

/// It leaves out any that could be either of two.
Renames renames_between(std::span<const Rights::Match> before,
                        std::span<const Rights::Match> after);

/// The matches, their ends and their grants, under the new names.
FactMap renamed(FactMap facts, const Renames& renames);

/// Adds to `edits`, which replace the table at `date`, the ends that they would lose to a new name
/// or a corrected kick-off. Returns an indented line for each.
std::string carry_ends(const FactMap& facts, std::vector<Edit>& edits, UtcTime date);

}  // namespace lockstep
