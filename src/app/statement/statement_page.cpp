#include <fmt/format.h>

#include "app/statement/statement.h"

namespace lockstep {
namespace {

constexpr std::string_view kStyle =
    "body{font:15px/1.45 system-ui,sans-serif;margin:2em auto;max-width:72em;padding:0 1em}"
    "table{border-collapse:collapse;margin:1em 0}"
    "th,td{border-bottom:1px solid #ccc;padding:.3em .7em;text-align:left;vertical-align:top}"
    "code{overflow-wrap:anywhere}";

using Cells = std::vector<Json>;

std::string html_of(const Json& value) {
  if (value.is_null()) return "&ndash;";
  std::string html;
  for (const char letter : value.is_string() ? value.get<std::string>() : json_text(value)) {
    const bool is_markup = std::string_view("<>&\"'").find(letter) != std::string_view::npos;
    html += is_markup ? fmt::format("&#{};", int{letter}) : std::string(1, letter);
  }
  return html;
}

std::string row(std::string_view tag, const Cells& cells) {
  std::string html = "<tr>";
  for (const Json& cell : cells) html += fmt::format("<{0}>{1}</{0}>", tag, html_of(cell));
  return html + "</tr>\n";
}

std::string figures_row(Cells cells, const Json& figures) {
  for (const char* name : {"availability_percent", "frames_played", "frames_missed",
                           "played_seconds", "slate_seconds"})
    cells.push_back(figures.value(name, Json()));
  for (const Json& share : figures.at("by_fault")) {
    cells.emplace_back(fmt::format("{:.3f} s, {} frames", share.at("seconds").get<double>(),
                                   share.at("frames").get<std::uint64_t>()));
  }
  return row("td", cells);
}

std::string summary(const Json& statement) {
  std::string html =
      "<table>\n" + row("th", {"Match", "Feed", "Availability, %", "Frames played", "Frames missed",
                               "Played, s", "Slate, s", "Ours", "Theirs", "Unknown"});
  for (const Json& match : statement.at("matches")) {
    for (const Json& feed : match.at("feeds"))
      html += figures_row({match.at("match"), feed.at("feed")}, feed);
  }
  const Json& total = statement.at("total");
  if (total.is_null())
    return html + "</table>\n<p>Two matches share some time, so there is no total.</p>\n";
  return html + figures_row({"Total", ""}, total) + "</table>\n";
}

std::string details(const Json& match) {
  std::string html = fmt::format(
      "<h2>{}</h2>\n<p>From {} to {}. The record is {}.</p>\n",
      match.at("match").is_null() ? "Gaps" : html_of(match.at("match")),
      match.at("from").is_null() ? "the record's start" : html_of(match.at("from")),
      match.at("to").is_null() ? "now" : html_of(match.at("to")), html_of(match.at("record")));
  std::string gaps;
  for (const Json& feed : match.at("feeds")) {
    if (feed.contains("played_means")) {
      html += fmt::format("<p>A frame of {} counts as played if it was {}.</p>\n",
                          html_of(feed.at("feed")), html_of(feed.at("played_means")));
    }
    for (const Json& gap : feed.at("gaps")) {
      gaps += row("td", {feed.at("feed"), gap.at("from"), gap.at("seconds"), gap.at("frames"),
                         gap.at("cause"), gap.at("fault"), gap.at("evidence")});
    }
  }
  for (const Json& remark : match.at("remarks"))
    html += fmt::format("<p>{}</p>\n", html_of(remark));
  if (gaps.empty()) return html + "<p>No gap is on record.</p>\n";
  return fmt::format(
      "{}<table>\n{}{}</table>\n", html,
      row("th", {"Feed", "From (UTC)", "Seconds", "Frames", "Cause", "Fault", "Evidence"}), gaps);
}

}  // namespace

std::string statement_page(const Json& statement) {
  std::string html = fmt::format(
      "<!doctype html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n<title>Statement for "
      "{0}</title>\n"
      "<style>{1}</style>\n<h1>Statement for {0}</h1>\n"
      "<p>Made by {2} of {3} at {4}. <i>Ours</i> is the fault of {3}, and <i>theirs</i> that of "
      "{0}.</p>\n",
      html_of(statement.at("site")), kStyle, html_of(statement.at("signed_by")),
      html_of(statement.at("set")), html_of(statement.at("made")));
  if (statement.at("final") != true)
    html +=
        "<p><b>This is not final.</b> Some of its time is not over, or not yet all recorded.</p>\n";
  for (const Json& remark : statement.at("remarks"))
    html += fmt::format("<p><b>{}</b></p>\n", html_of(remark));
  html += summary(statement);
  for (const Json& match : statement.at("matches")) html += details(match);
  return html + fmt::format(
                    "<h2>Signature</h2>\n<p><code>lockstep verify FILE --key KEY</code> checks "
                    "this page, or "
                    "its JSON. Use the key that you were given beforehand. This copy names "
                    "<code>{}</code>.</p>\n</html>\n",
                    html_of(statement.at("public_key")));
}

}  // namespace lockstep
