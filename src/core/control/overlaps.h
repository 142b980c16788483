#pragma once

// A feed carries one picture. While two matches share it, a site with a right to one of them gets
// part of the other.

#include "core/control/fact_keys.h"

namespace lockstep {

/// An indented line for each match of which, from `date` on, sites would get a part that they have
/// no right to, and did not get before `edits`. An overlap that the plan itself states is meant, so
/// only one that an `extend` has made counts.
std::string describe_new_overlaps(const FactMap& facts, std::span<const Edit> edits, UtcTime date);

/// Throws RefusedChange if there is any such line.
void refuse_overlaps(const FactMap& facts, std::span<const Edit> edits, UtcTime date);

/// The lines of describe_new_overlaps(), for the overlaps that a plan's own times make.
std::string describe_planned_overlaps(const Rights& table);

/// Likewise for those that `next` has and the matches `before` had not, unless the `plan` that it
/// comes from has them too. Nobody has been warned of those, since commands gave the rights.
std::string describe_moved_overlaps(std::vector<Rights::Match> before, const Rights& next,
                                    const Rights& plan, UtcTime date);

}  // namespace lockstep
