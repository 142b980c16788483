#include "app/record/as_run_text.h"

#include <fmt/format.h>

#include "core/base/taker_name.h"
#include "core/base/utc_text.h"
#include "core/control/rights.h"

namespace lockstep {
namespace {

constexpr std::string_view kAccountColumns =
    "frames_played,frames_missed,gaps,spoiled_seconds,unrecorded_seconds,worst_clock_error_ms,"
    "missed_by_cause";

std::map<std::string, std::uint64_t> missed_by_cause(const Account& account) {
  std::map<std::string, std::uint64_t> causes;
  for (const Run& gap : account.gaps) causes[gap.cause] += gap.frames;
  return causes;
}

std::string csv_text(std::string_view text) {
  std::string cell;
  // A spreadsheet would run what starts like a formula.
  if (text.find_first_of("=+-@\t\r") == 0) cell = "'";
  for (const char letter : text) cell.append(letter == '"' ? 2 : 1, letter);
  return cell.find_first_of(",\"\r\n") == std::string::npos ? cell : '"' + cell + '"';
}

std::string account_cells(const Account& account) {
  std::string causes;
  for (const auto& [cause, frames] : missed_by_cause(account)) {
    causes += fmt::format("{}{}: {}", causes.empty() ? "" : "; ", cause, frames);
  }
  return fmt::format("{},{},{},{:.3f},{:.3f},{:.3f},{}", account.frames_played,
                     account.frames_missed, account.gaps.size(), to_seconds(account.spoiled),
                     to_seconds(account.unrecorded), to_ms(account.worst_clock_error),
                     csv_text(causes));
}

/// On time, and not as a slate.
Duration match_played(const Account& account) {
  return account.played - account.slate - account.late;
}

/// The share of the match's time that the site played, rounded down so that 100 means all. Nothing
/// for a site that was owed none of it.
std::optional<double> availability_percent(const Report& report, const Account& account) {
  // The last frame of the match before may reach into this one.
  if (is_owed_nothing(report, account) ||
      (account.frames_played == 0 && account.owed == account.played))
    return std::nullopt;
  const Duration length = std::max(report.match_length.value(), account.owed);
  // A match may begin or end within a frame that nobody was owed.
  const Duration frame = account.played / std::max<std::int64_t>(account.frames_played, 1);
  const bool is_whole = account.gaps.empty() && account.played == account.owed &&
                        account.frames_late == 0 && match_played(account) + (2 * frame) >= length;
  const double share = to_seconds(match_played(account)) / to_seconds(length);
  return is_whole ? 100 : std::min(std::floor(share * 1e5) / 1e3, 99.999);
}

/// The times that a row has beside the unrecorded and the unknown. In the report of a match all but
/// `may_be_apart_seconds` add up to its length, so that each share follows from its own row.
std::vector<std::pair<std::string_view, double>> times_of(const Report& report,
                                                          const Account& account) {
  std::vector<std::pair<std::string_view, double>> times{
      {"played_seconds", to_seconds(match_played(account))},
      {"slate_seconds", to_seconds(account.slate)},
      {"missed_seconds", to_seconds(account.missed - account.missed_slate)},
      {"joining_seconds", to_seconds(account.joining)},
      {"down_by_dates_seconds", to_seconds(account.down_by_dates)}};
  if (const auto length = report.match_length)
    times.emplace_back("not_owed_seconds", to_seconds(*length - std::min(*length, account.owed) +
                                                      account.missed_slate));
  times.emplace_back("may_be_apart_seconds", to_seconds(account.apart));
  times.emplace_back("late_seconds", to_seconds(account.late));
  times.emplace_back("standby_seconds", to_seconds(account.standby));
  return times;
}

std::string time_columns(const Report& report) {
  std::string text;
  for (const auto& [name, seconds] : times_of(report, {})) text += fmt::format(",{}", name);
  return text + ",frames_late";
}

std::string time_cells(const Report& report, const Account& account) {
  std::string text;
  for (const auto& [name, seconds] : times_of(report, account))
    text += fmt::format(",{:.3f}", seconds);
  return fmt::format("{},{}", text, account.frames_late);
}

/// What is known of the frames that an output has as played. An SRT receiver acknowledges even what
/// it has given up, and nothing is heard from a plain one.
std::string_view played_means(std::string_view output) {
  if (output.empty()) return "";
  if (output.starts_with("srt://")) return "sent in time";
  return output.starts_with("rist://") ? "sent to a receiver that hears" : "written";
}

/// Of a site that outputs name: the least that is known of any of them. Empty for other sites.
std::string_view played_means(const SiteReport& site) {
  std::string_view least;
  for (const HostReport& host : site.hosts) {
    for (const auto& [output, account] : host.outputs) {
      if (is_taker(host.name) && (least.empty() || output.starts_with("srt://")))
        least = played_means(output);
    }
  }
  return least;
}

/// Newer columns come last, so that what reads the others by their place keeps working.
std::string row(const Report& report, const SiteReport& site, std::string_view cells,
                std::string_view last_cells = {}, const Account* account = nullptr) {
  return fmt::format("{},{},{},{}{}{}{}\n", csv_text(site.site), cells, csv_text(site.feed),
                     proof_name(report.record.proof), last_cells,
                     report.match.empty() ? "" : ',' + csv_text(report.match),
                     account != nullptr ? fmt::format(",{:.3f},{}", to_seconds(account->unknown),
                                                      account->holes.size())
                                        : "");
}

/// The headings from the place of `match` on, for the rows that have an account.
std::string last_columns(const Report& report, bool has_account = true) {
  return fmt::format("{}{}\n", report.match.empty() ? "" : ",match",
                     has_account ? ",unknown_seconds,holes" : "");
}

Json gap_json(const Run& gap) {
  return {{"from", utc_text(gap.span.from)},
          {"to", utc_text(gap.span.to)},
          {"epoch", gap.epoch},
          {"first", gap.is_estimate ? Json() : Json(gap.first)},
          {"last", gap.is_estimate ? Json() : Json(gap.last)},
          {"frames", gap.frames},
          {"cause", gap.cause}};
}

/// At the rate of the frames that were played.
Json with_account(const Report& report, Json row, const Account& account) {
  Json gaps = Json::array();
  std::ranges::transform(account.gaps, std::back_inserter(gaps), gap_json);
  row.update({{"frames_played", account.frames_played},
              {"frames_missed", account.frames_missed},
              {"frames_late", account.frames_late},
              {"spoiled_seconds", rounded(to_seconds(account.spoiled))},
              {"unrecorded_seconds", rounded(to_seconds(account.unrecorded))},
              {"no_input_seconds", rounded(to_seconds(account.without_input))},
              {"no_input_frames", account.frames_without_input},
              {"worst_clock_error_ms", rounded(to_ms(account.worst_clock_error))},
              {"missed_by_cause", missed_by_cause(account)},
              {"gaps", std::move(gaps)}});
  for (const auto& [name, seconds] : times_of(report, account))
    row[std::string(name)] = rounded(seconds);
  row["unknown_seconds"] = rounded(to_seconds(account.unknown));
  row["holes"] = account.holes.size();
  return row;
}

Json supply_json(const SupplyFigures& supply) {
  return {{"bytes_received", supply.bytes_received ? Json(*supply.bytes_received) : Json()},
          {"least_time_to_spare_ms",
           supply.least_spare ? Json(rounded(to_ms(*supply.least_spare))) : Json()}};
}

Json host_json(const Report& report, const HostReport& host) {
  Json row = with_account(report, {{"host", host.name}}, host.account);
  row.update(supply_json(host.supply));
  Json& outputs = row["outputs"] = Json::array();
  for (const auto& [name, account] : host.outputs) {
    outputs.push_back(
        with_account(report, {{"output", name}, {"played_means", played_means(name)}}, account));
  }
  return row;
}

}  // namespace

bool is_owed_nothing(const Report& report, const Account& account) {
  const UtcTime next_right =
      std::max(report.span.from + kSliver, report.span.to - Rights::Match::kLead - kSliver);
  return account.owed == 0s || (report.match_length && account.owed_spans.hull().from > next_right);
}

std::string sites_csv(const Report& report) {
  std::string csv = fmt::format("site,{},feed,record{}{},played_means{}", kAccountColumns,
                                report.match_length ? ",availability_percent" : "",
                                time_columns(report), last_columns(report));
  for (const SiteReport& site : report.sites) {
    std::string share;
    if (report.match_length) {
      const std::optional<double> percent = availability_percent(report, site.account);
      share = percent ? fmt::format(",{:.3f}", *percent) : ",";
    }
    csv += row(report, site, account_cells(site.account),
               fmt::format("{}{},{}", share, time_cells(report, site.account), played_means(site)),
               &site.account);
  }
  return csv;
}

std::string outputs_csv(const Report& report) {
  std::string csv = fmt::format("site,host,output,{},feed,record{},played_means{}", kAccountColumns,
                                time_columns(report), last_columns(report));
  for (const SiteReport& site : report.sites) {
    for (const HostReport& host : site.hosts) {
      const auto add = [&](std::string_view output, const Account& account) {
        csv += row(
            report, site,
            fmt::format("{},{},{}", csv_text(host.name), csv_text(output), account_cells(account)),
            fmt::format("{},{}", time_cells(report, account), played_means(output)), &account);
      };
      add("", host.account);
      for (const auto& [output, account] : host.outputs) add(output, account);
    }
  }
  return csv;
}

std::string gaps_csv(const Report& report) {
  std::string csv = "site,from,to,epoch,first,last,frames,cause,feed,record" +
                    last_columns(report, /*has_account=*/false);
  for (const SiteReport& site : report.sites) {
    for (const Run& gap : site.account.gaps) {
      const std::string numbers = gap.is_estimate ? "," : fmt::format("{},{}", gap.first, gap.last);
      csv += row(report, site,
                 fmt::format("{},{},{},{},{},{}", utc_text(gap.span.from), utc_text(gap.span.to),
                             gap.epoch, numbers, gap.frames, csv_text(gap.cause)));
    }
  }
  return csv;
}

Json whole_report_json(const Report& report) {
  Json rows = Json::array();
  for (const SiteReport& site : report.sites) {
    Json& row = rows.emplace_back(
        with_account(report, {{"site", site.site}, {"feed", site.feed}}, site.account));
    if (report.match_length) {
      const std::optional<double> share = availability_percent(report, site.account);
      row["availability_percent"] = share ? Json(*share) : Json();
    }
    if (!played_means(site).empty()) row["played_means"] = played_means(site);
    SupplyFigures supply;
    Json hosts = Json::array();
    for (const HostReport& host : site.hosts) {
      supply.add(host.supply);
      hosts.push_back(host_json(report, host));
    }
    row.update(supply_json(supply));
    row["hosts"] = std::move(hosts);
  }
  return {{"version", 1},
          {"record", proof_name(report.record.proof)},
          {"sealed_by", report.record.signers},
          {"remarks", report.record.remarks},
          {"sites", std::move(rows)}};
}

std::string report_json(const Report& report) {
  return json_text(whole_report_json(report), 2) + '\n';
}

std::string matches_csv(const std::vector<Report>& reports, std::string (*csv)(const Report&)) {
  std::string all;
  for (const Report& report : reports) {
    const std::string own = csv(report);
    all.append(own, all.empty() ? 0 : own.find('\n') + 1);
  }
  return all;
}

Json remarks_on_all(const std::vector<Report>& reports) {
  if (reports.empty() || reports.front().remark_on_all.empty()) return Json::array();
  return Json::array({reports.front().remark_on_all});
}

std::string matches_json(const std::vector<Report>& reports) {
  Json matches = Json::array();
  for (const Report& report : reports)
    matches.emplace_back(Json{{"match", report.match}}).update(whole_report_json(report));
  return json_text({{"version", 1},
                    {"remarks", remarks_on_all(reports)},
                    {"matches", std::move(matches)}},
                   2) +
         '\n';
}

}  // namespace lockstep
