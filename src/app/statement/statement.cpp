#include "app/statement/statement.h"

#include <fmt/format.h>

#include "core/base/utc_text.h"

namespace lockstep {
namespace {

constexpr std::array kCounts{"frames_played", "frames_missed", "frames_late", "holes"};
constexpr std::array kTimes{"played_seconds",        "late_seconds",       "missed_seconds",
                            "slate_seconds",         "unrecorded_seconds", "joining_seconds",
                            "down_by_dates_seconds", "standby_seconds",    "unknown_seconds",
                            "spoiled_seconds"};

Json gap_json(const BlamedGap& gap) {
  return {{"from", utc_text(gap.span.from)},
          {"to", utc_text(gap.span.to)},
          {"seconds", rounded(to_seconds(gap.span.length()))},
          {"frames", gap.frames ? Json(*gap.frames) : Json()},
          {"cause", gap.cause},
          {"fault", kBlameNames.at(static_cast<size_t>(gap.blame))},
          {"evidence", gap.evidence}};
}

Json by_fault(std::span<const BlamedGap> gaps) {
  Json all;
  for (size_t index = 0; index < kBlameNames.size(); ++index) {
    std::uint64_t frames = 0;
    std::vector<Span> time;
    for (const BlamedGap& gap : gaps) {
      if (static_cast<size_t>(gap.blame) != index) continue;
      frames += gap.frames.value_or(0);
      time.push_back(gap.span);
    }
    all[std::string(kBlameNames.at(index))] = {
        {"frames", frames}, {"seconds", rounded(to_seconds(Spans(std::move(time)).total()))}};
  }
  return all;
}

/// `reported` is the site's row of the report.
Json feed_json(const Json& reported, std::span<const BlamedGap> gaps, bool is_over) {
  Json row{
      {"feed", reported.at("feed")},
      {"availability_percent", is_over ? reported.value("availability_percent", Json()) : Json()}};
  for (const char* name : kCounts) row[name] = reported.at(name);
  for (const char* name : kTimes) row[name] = reported.at(name);
  for (const char* name : {"not_owed_seconds", "played_means"}) {
    if (reported.contains(name)) row[name] = reported.at(name);
  }
  row["by_fault"] = by_fault(gaps);
  row["gaps"] = Json::array();
  std::ranges::transform(gaps, std::back_inserter(row["gaps"]), gap_json);
  return row;
}

void add_count(Json& sum, const Json& more) {
  sum = (sum.is_null() ? 0 : sum.get<std::uint64_t>()) + more.get<std::uint64_t>();
}

void add_time(Json& sum, const Json& more) {
  sum = rounded((sum.is_null() ? 0 : sum.get<double>()) + more.get<double>());
}

Json total_of(const Json& matches) {
  Json total = Json::object();
  for (const Json& match : matches) {
    for (const Json& row : match.at("feeds")) {
      for (const char* name : kCounts) add_count(total[name], row.at(name));
      for (const char* name : kTimes) add_time(total[name], row.at(name));
      for (const auto& [fault, share] : row.at("by_fault").items()) {
        add_count(total["by_fault"][fault]["frames"], share.at("frames"));
        add_time(total["by_fault"][fault]["seconds"], share.at("seconds"));
      }
    }
  }
  return total;
}

Json date_json(UtcTime date) {
  return date > kAllTime.from && date < kAllTime.to ? Json(utc_text(date)) : Json();
}

bool is_final(const Report& report) {
  return report.is_over && std::ranges::all_of(report.sites, [](const SiteReport& site) {
           return site.awaited.empty();
         });
}

Json match_json(const Report& report) {
  const Json reported = whole_report_json(report);
  Json feeds = Json::array();
  Json remarks = reported.at("remarks");
  for (size_t index = 0; const SiteReport& site : report.sites) {
    const std::vector<BlamedGap> gaps = blame_gaps(site);
    if (!lists_all(site.account, gaps))
      throw std::runtime_error("the times of " + site.feed +
                               " do not add up, so nothing is signed");
    feeds.push_back(feed_json(reported.at("sites").at(index++), gaps, report.is_over));
    for (const std::string& node : report.is_over ? site.awaited : std::vector<std::string>{}) {
      remarks.push_back(fmt::format("{}: {} may still hand in entries for this time", site.feed,
                                    node.empty() ? "a source" : node));
    }
  }
  return {{"match", report.match.empty() ? Json() : Json(report.match)},
          {"from", date_json(report.span.from)},
          {"to", date_json(report.span.to)},
          {"final", is_final(report)},
          {"record", reported.at("record")},
          {"remarks", std::move(remarks)},
          {"feeds", std::move(feeds)}};
}

}  // namespace

Json statement_json(const StatementHeading& heading, const std::vector<Report>& reports) {
  Json matches = Json::array();
  std::ranges::transform(reports, std::back_inserter(matches), match_json);
  const bool can_be_added = std::ranges::count(reports, true, &Report::shares_time) < 2;
  return {{"lockstep_statement", 1},
          {"site", heading.site},
          {"set", heading.set},
          {"made", utc_text(heading.made)},
          {"signed_by", heading.signer},
          {"public_key", heading.public_key},
          {"final", std::ranges::all_of(reports, is_final)},
          {"remarks", remarks_on_all(reports)},
          {"total", can_be_added ? total_of(matches) : Json()},
          {"matches", std::move(matches)}};
}

}  // namespace lockstep
