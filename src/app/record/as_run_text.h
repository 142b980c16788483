// The report as CSV and JSON. Every row says how far its record can be trusted, so that the word
// stays with the figures when they are passed on.
#pragma once

#include "app/record/as_run.h"
#include "app/record/as_run_reader.h"

namespace lockstep {

struct Report {
  std::vector<SiteReport> sites;
  AsRunReading record;
  /// For a report of one match: how long that is. Each site then has its availability.
  std::optional<Duration> match_length;
};

/// A row for each site.
std::string sites_csv(const Report& report);
/// A row for each host, and one for each of its outputs.
std::string outputs_csv(const Report& report);
/// A row for each of a site's gaps.
std::string gaps_csv(const Report& report);
std::string report_json(const Report& report);

}  // namespace lockstep
