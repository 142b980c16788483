#include "app/ops/as_run_text.h"

#include <fmt/format.h>

#include "app/ops/json.h"
#include "core/base/utc_text.h"

namespace lockstep {
namespace {

std::map<std::string, std::uint64_t> missed_by_cause(const SiteReport& site) {
  std::map<std::string, std::uint64_t> causes;
  for (const Entry& gap : site.gaps) causes[gap.subject] += gap.frames;
  return causes;
}

std::string csv_text(std::string_view text) {
  std::string cell;
  // A spreadsheet would run what starts like a formula.
  if (text.find_first_of("=+-@\t\r") == 0) cell = "'";
  for (const char letter : text) cell.append(letter == '"' ? 2 : 1, letter);
  return cell.find_first_of(",\"\r\n") == std::string::npos ? cell : '"' + cell + '"';
}

Json gap_json(const Entry& gap) {
  return {{"from", utc_text(gap.from)}, {"to", utc_text(gap.to)}, {"epoch", gap.epoch},
          {"first", gap.first},         {"last", gap.last},       {"frames", gap.frames},
          {"cause", gap.subject}};
}

}  // namespace

std::string sites_csv(const std::vector<SiteReport>& sites) {
  std::string csv =
      "site,frames_played,frames_missed,gaps,spoiled_seconds,unrecorded_seconds,"
      "worst_clock_error_ms,missed_by_cause\n";
  for (const SiteReport& site : sites) {
    std::string causes;
    for (const auto& [cause, frames] : missed_by_cause(site)) {
      causes += fmt::format("{}{}: {}", causes.empty() ? "" : "; ", cause, frames);
    }
    csv += fmt::format("{},{},{},{},{:.3f},{:.3f},{:.3f},{}\n", csv_text(site.site),
                       site.frames_played, site.frames_missed, site.gaps.size(),
                       to_seconds(site.spoiled), to_seconds(site.unrecorded),
                       to_ms(site.worst_clock_error), csv_text(causes));
  }
  return csv;
}

std::string gaps_csv(const std::vector<SiteReport>& sites) {
  std::string csv = "site,from,to,epoch,first,last,frames,cause\n";
  for (const SiteReport& site : sites) {
    for (const Entry& gap : site.gaps) {
      csv += fmt::format("{},{},{},{},{},{},{},{}\n", csv_text(site.site), utc_text(gap.from),
                         utc_text(gap.to), gap.epoch, gap.first, gap.last, gap.frames,
                         csv_text(gap.subject));
    }
  }
  return csv;
}

std::string sites_json(const std::vector<SiteReport>& sites) {
  Json rows = Json::array();
  for (const SiteReport& site : sites) {
    Json gaps = Json::array();
    std::ranges::transform(site.gaps, std::back_inserter(gaps), gap_json);
    rows.push_back({{"site", site.site},
                    {"frames_played", site.frames_played},
                    {"frames_missed", site.frames_missed},
                    {"spoiled_seconds", rounded(to_seconds(site.spoiled))},
                    {"unrecorded_seconds", rounded(to_seconds(site.unrecorded))},
                    {"worst_clock_error_ms", rounded(to_ms(site.worst_clock_error))},
                    {"missed_by_cause", missed_by_cause(site)},
                    {"gaps", std::move(gaps)}});
  }
  return json_text({{"version", 1}, {"sites", std::move(rows)}}, 2) + '\n';
}

}  // namespace lockstep
