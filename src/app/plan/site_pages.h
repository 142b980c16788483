#pragma once

// What a host broadcaster hands each taker: one page in Markdown, with no secret and nothing of any
// other site.

#include "app/plan/plan.h"

namespace lockstep {

/// By the sites' names.
std::map<std::string, std::string> site_pages(const Plan& plan);

/// Writes SITE.md for each, and removes the pages of sites that have left.
void write_site_pages(const Plan& plan, const std::filesystem::path& folder);

}  // namespace lockstep
