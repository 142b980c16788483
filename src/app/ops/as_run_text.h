#pragma once

#include "app/ops/as_run.h"

namespace lockstep {

/// A row for each site.
std::string sites_csv(const std::vector<SiteReport>& sites);
/// A row for each gap.
std::string gaps_csv(const std::vector<SiteReport>& sites);
std::string sites_json(const std::vector<SiteReport>& sites);

}  // namespace lockstep
