#pragma once

// What a host broadcaster hands each taker: one page in Markdown, with nothing of any other site.
// Only that of a taker without an edge holds a secret, which is its passphrase.

#include "app/plan/plan.h"

namespace lockstep {

/// By the sites' names.
std::map<std::string, std::string> site_pages(const Plan& plan);

/// Writes SITE.md for each, and removes the pages of sites that have left.
void write_site_pages(const Plan& plan, const std::filesystem::path& folder);

}  // namespace lockstep
