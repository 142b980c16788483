// The report as CSV and JSON. Every row says how far its record can be trusted, so that the word
// stays with the figures when they are passed on.
#pragma once

#include "app/record/as_run.h"
#include "app/record/as_run_reader.h"
#include "app/record/json.h"

namespace lockstep {

struct Report {
  std::vector<SiteReport> sites;
  AsRunReading record;
  /// For a report of one match: how long that is. Each site then has its availability.
  std::optional<Duration> match_length;
  /// Its name, if the report is one of several.
  std::string match;
  Span span;
  /// The span is over, and its last entries have had time to come.
  bool is_over = false;
  /// Another match's report has some of its time too.
  bool shares_time = false;
  /// If it is one of several: why some others may be missing.
  std::string remark_on_all;
};

/// In the report of a match, the lead of a right to the next match counts as nothing.
bool is_owed_nothing(const Report& report, const Account& account);

/// A row for each site.
std::string sites_csv(const Report& report);
/// A row for each host, and one for each of its outputs.
std::string outputs_csv(const Report& report);
/// A row for each of a site's gaps.
std::string gaps_csv(const Report& report);
Json whole_report_json(const Report& report);
std::string report_json(const Report& report);

/// The rows that `csv` gives for each match, under one heading and with the match's name last.
std::string matches_csv(const std::vector<Report>& reports, std::string (*csv)(const Report&));
/// What holds for all of them together.
Json remarks_on_all(const std::vector<Report>& reports);
std::string matches_json(const std::vector<Report>& reports);

}  // namespace lockstep
