#pragma once

// A plan's [matches] and [[rights]], as the table that the admitting key signs.

#include "app/plan/plan.h"

namespace lockstep {

/// The plan must have its hosts.
std::vector<Rights::Group> read_groups(const Setting& setting, const Plan& plan);

/// Complains of what is wrong. `plan` has its feeds.
std::vector<Rights::Match> read_matches(const Setting& setting, const Plan& plan);

/// Likewise. `plan` has its hosts and matches too.
Rights read_rights(const Setting& setting, const Plan& plan);

/// What is signed: the plan's rights, or every feed for all, with its hosts, sites and trusted
/// clocks.
Rights table_to_sign(const Plan& plan);

/// Whether a server or a right bears out that the region is meant.
bool is_region_in_use(const std::string& region, const Plan& plan);

/// Names the edges that would never get a feed, the feeds that nobody would get, and the edges that
/// a region of their own keeps from the rights that go by region.
std::vector<std::string> warn_of_unused(const Rights& rights, const Plan& plan);

/// Whether a grant or a group names it.
bool is_holder(const Rights& rights, const std::string& name);

}  // namespace lockstep
