#pragma once

// A plan's [[rights]], as the table that the admitting key signs.

#include "app/plan/plan.h"

namespace lockstep {

/// Complains of what is wrong. `plan` has its feeds and hosts.
Rights read_rights(const Setting& setting, const Plan& plan);

/// What is signed: the plan's rights, or every feed for all, with its sites and trusted clocks.
Rights table_to_sign(const Plan& plan);

/// Names the edges that would never get a feed, and the feeds that nobody would get.
std::vector<std::string> warn_of_unused(const Rights& rights, const Plan& plan);

}  // namespace lockstep
