#include "app/record/report_command.h"

#include <CLI/CLI.hpp>

#include "app/record/print.h"
#include "app/record/report_request.h"

namespace lockstep {
namespace {

struct ReportOptions : ReportRequest {
  bool json = false;
  bool gaps = false;
  bool outputs = false;
};

void show_report(const ReportOptions& options) {
  const auto csv = options.gaps ? gaps_csv : options.outputs ? outputs_csv : sites_csv;
  const std::vector<Report> reports = make_reports(options);
  if (options.all_matches) {
    print(options.json ? matches_json(reports) : matches_csv(reports, csv));
  } else {
    print((options.json ? report_json : csv)(reports.front()));
  }
  for (const Report& report : reports) {
    if (report.record.proof == Proof::kEdited)
      throw std::runtime_error("the record has been edited, so this report proves nothing");
  }
}

}  // namespace

void add_report_command(CLI::App& app) {
  const auto span = std::make_shared<ReportOptions>();
  CLI::App* report = app.add_subcommand("report", "Print what each site played and missed, as CSV");
  report->add_option("RECORD", span->paths, "Nodes' files or state folders; several are merged")
      ->required();
  report->add_option("--from", span->from, "The first capture time, as 2027-06-14T19:00:00Z");
  report->add_option("--to", span->to, "The capture time at which to stop");
  report->add_option("--match", span->match, "A match, with each site's availability")
      ->excludes("--from", "--to");
  report->add_flag("--all-matches", span->all_matches, "The same for every match that has begun")
      ->excludes("--from", "--to", "--match");
  report->add_option("--site", span->sites, "Only this site, or this edge's; may be repeated")
      ->allow_extra_args(false);
  report->add_option("--for-site", span->for_site, "A copy for this site, which names no other");
  report->add_option("--feed", span->feeds, "Only this feed; may be repeated")
      ->allow_extra_args(false);
  report->add_option("--key", span->keys, "Any node's key file, to check seals by; may be repeated")
      ->allow_extra_args(false);
  CLI::Option* gaps = report->add_flag("--gaps", span->gaps, "A row for each gap");
  report->add_flag("--outputs", span->outputs, "A row for each host and each output")
      ->excludes(gaps);
  report->add_flag("--json", span->json, "Print JSON, with sites, hosts, outputs and gaps");
  report->callback([span] { show_report(*span); });
}

}  // namespace lockstep
