#include "app/status/status_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <vector>

namespace lockstep {
namespace {

constexpr size_t kShownAlarms = 12;
constexpr size_t kShownEdgesPerParent = 20;
constexpr size_t kShownEdgesPerParentOfMany = 1;
constexpr size_t kManyNodes = 100;
constexpr size_t kShownIncidents = 8;
constexpr size_t kShownNames = 5;

using Row = std::vector<std::string>;

/// Other nodes' words must not steer the terminal.
std::string printable(std::string text) {
  std::ranges::replace_if(text, [](unsigned char code) { return code < ' ' || code == 0x7f; }, ' ');
  return text;
}

std::string number(const Json& value, int decimals, std::string_view unit, double scale = 1) {
  if (!value.is_number()) return "-";
  return fmt::format("{:.{}f}{}", value.get<double>() * scale, decimals, unit);
}

std::string table(const std::vector<Row>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (size_t column = 0; row.size() > 1 && column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const Row& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      text += fmt::format("{:{}}  ", printable(row[column]), widths[column]);
    }
    text.erase(text.find_last_not_of(' ') + 1).append("\n");
  }
  return text;
}

bool is_troubled(const Json* node) { return node->at("severity") != "info"; }

std::string state_cell(const Json& item) {
  return item.at("state").get<std::string>() +
         (item.value("standing_by", true) ? "" : ", not answering") +
         (is_troubled(&item) ? " !" : "");
}

/// With the frames that nobody has accounted for.
std::string missed_cell(const Json& item) {
  const std::uint64_t missed = item.at("frames_missed");
  const auto unseen = item.value("frames_unrecorded", std::uint64_t{0}) +
                      item.value("frames_unknown", std::uint64_t{0});
  return unseen == 0 ? std::to_string(missed) : fmt::format("up to {}", missed + unseen);
}

/// Who sends what by which line, and the lines that are dead. Empty for one supplier over one line.
std::string supply_cell(const Json& node) {
  const bool has_lines = !node.at("lines").empty();
  std::vector<std::string> parts;
  for (const Json& supplier : node.at("suppliers")) {
    if (supplier.at("share") == 0) continue;
    parts.push_back(fmt::format("{} from {}{}", number(supplier.at("share"), 0, "%", 100),
                                supplier.at("name").get<std::string>(),
                                has_lines ? " on " + supplier.at("line").get<std::string>() : ""));
  }
  if (parts.size() == 1 && !has_lines) parts.clear();
  if (const Json hot = node.value("hot", Json()); !hot.is_null())
    parts.push_back(hot ? "a hot standby" : "a cold standby: " + node.value("why_cold", ""));
  for (const Json& line : node.at("lines")) {
    if (line.at("state") == "dead")
      parts.push_back(line.at("name").get<std::string>() + " is dead");
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

class Tree {
 public:
  Tree(const Json& nodes, size_t edges_per_parent) : edges_per_parent_(edges_per_parent) {
    for (const Json& node : nodes) unlisted_[node.at("name")] = &node;
    for (const Json& node : nodes) {
      if (node.at("role") == "source" || node.at("parent").is_null()) continue;
      auto& siblings = children_[node.at("parent").at("name")];
      const auto first_calm = std::ranges::partition_point(siblings, is_troubled);
      siblings.insert(is_troubled(&node) ? first_calm : siblings.end(), &node);
    }
    // Sources come first in `nodes`, so what is left after them has no way to one.
    for (const Json& node : nodes) add(node, 0);
  }

  [[nodiscard]] std::string text() const { return table(rows_); }

 private:
  void add(const Json& node, size_t depth) {
    const std::string name = node.at("name");
    if (unlisted_.erase(name) == 0) return;
    rows_.push_back(row(node, depth));

    size_t edges = 0;
    for (const Json* child : children_[name]) {
      if (child->at("role") == "edge" && ++edges > edges_per_parent_) {
        unlisted_.erase(child->at("name"));
      } else {
        add(*child, depth + 1);
      }
    }
    if (edges > edges_per_parent_) {
      rows_.push_back({fmt::format("{:{}}and {} more (--all)", "", 2 * (depth + 1),
                                   edges - edges_per_parent_)});
    }
  }

  static Row row(const Json& node, size_t depth) {
    const Json link = node.at("parent").is_null() ? Json::object() : node.at("parent");
    const Json& backup = node.at("standby");
    const bool edge = node.at("role") == "edge";
    return {std::string(2 * depth, ' ') + node.at("name").get<std::string>(),
            state_cell(node),
            number(link.value("round_trip_ms", Json()), 0, " ms"),
            number(link.value("loss", Json()), 1, "%", 100),
            edge ? missed_cell(node) : "-",
            number(node.at("time_to_spare_ms"), 0, " ms"),
            number(node.at("lowest_latency_ms"), 0, " ms"),
            node.at("clock_locked") ? number(node.at("clock_error_ms"), 1, " ms") : "unlocked",
            backup.is_null() ? "-" : backup.at("name"),
            supply_cell(node)};
  }

  size_t edges_per_parent_;
  std::map<std::string, const Json*> unlisted_;
  std::map<std::string, std::vector<const Json*>> children_;
  std::vector<Row> rows_{
      {"NODE", "STATE", "RTT", "LOSS", "MISSED", "SPARE", "LOWEST", "CLOCK", "STANDBY", "SUPPLY"}};
};

std::string alarm_line(const Json& alarm) {
  const bool is_of_match = alarm.value("match", Json()).is_string();
  std::vector<std::string> names = alarm.value(is_of_match ? "sites" : "nodes", Json::array());
  std::string text = alarm.at("text");
  if (names.size() > kShownNames) {
    names.resize(kShownNames);
    names.emplace_back("...");
  }
  if (names.size() > (is_of_match ? 0 : 1)) text += fmt::format(" ({})", fmt::join(names, ", "));
  if (alarm.contains("cause")) text += ". " + alarm.at("cause").get<std::string>();
  return printable(fmt::format("{:8} {}", alarm.at("severity").get<std::string>(), text));
}

std::string incident_line(const Json& incident) {
  return printable(fmt::format("{}  {}", incident.at("from").get<std::string>().substr(11, 8),
                               incident.at("text").get<std::string>()));
}

std::string section(const Json& items, size_t limit, std::string (*line)(const Json&)) {
  std::string text = items.empty() ? "" : "\n";
  for (size_t index = 0; index < std::min(limit, items.size()); ++index) {
    text += line(items[index]) + '\n';
  }
  if (items.size() > limit) text += fmt::format("and {} more (--all)\n", items.size() - limit);
  return text;
}

/// Lone hosts are in the tree already.
std::string twins_table(const Json& sites, bool all) {
  std::vector<Row> rows{{"SITE", "STATE", "HOSTS", "MISSED", "OUTAGES"}};
  size_t calm = 0;
  for (const Json& site : sites) {
    if (site.at("hosts").size() < 2) continue;
    if (!all && !is_troubled(&site) && ++calm > kShownEdgesPerParent) continue;
    rows.push_back(
        {site.at("name"), state_cell(site),
         fmt::format("{} of {}", site.at("hosts_delivering").dump(), site.at("hosts").size()),
         missed_cell(site), site.at("outages").dump()});
  }
  if (calm > kShownEdgesPerParent) {
    rows.push_back({fmt::format("and {} more (--all)", calm - kShownEdgesPerParent)});
  }
  return rows.size() == 1 ? "" : table(rows) + '\n';
}

std::string legs_table(const Json& nodes) {
  std::vector<Row> rows{{"SOURCE", "INPUT", "STATE", "LOST", "TR 101 290 ERRORS"}};
  for (const Json& node : nodes) {
    for (const Json& leg : node.at("legs")) {
      std::vector<std::string> errors;
      for (const auto& [name, count] : leg.at("errors").items()) {
        if (count != 0) errors.push_back(name + ' ' + count.dump());
      }
      const Json trouble =
          leg.at("trouble").is_null() ? node.value("input_faults", Json()) : leg.at("trouble");
      rows.push_back({node.at("name"), leg.at("name"),
                      !trouble.is_null()    ? trouble.get<std::string>() + " !"
                      : leg.at("receiving") ? "receiving"
                                            : "silent",
                      leg.at("lost_datagrams").dump(),
                      errors.empty() ? "none" : fmt::format("{}", fmt::join(errors, ", "))});
    }
  }
  return rows.size() == 1 ? "" : table(rows) + '\n';
}

std::string alignment_text(const Json& alignment) {
  if (!alignment.is_object() || alignment.at("in_step").is_null()) return "";
  return fmt::format("{}, within {}{}", alignment.at("in_step") ? "in step" : "out of step",
                     number(alignment.at("within_ms"), 1, " ms"),
                     alignment.value("assumes_even_paths", false) ? " if paths are even" : "");
}

/// Whether a match or an alarm of the board concerns `feed`, which is empty for all feeds.
bool concerns(const Json& item, const std::string& feed) {
  const Json& feeds = item.at("feeds");
  return feed.empty() || feeds.is_null() || std::count(feeds.begin(), feeds.end(), feed) > 0;
}

/// The board has each match's alarms once, and those of other sources' feeds too.
std::string alarms_text(Json alarms, const Json& board, const std::string& feed, bool all) {
  auto& list = alarms.get_ref<Json::array_t&>();
  if (board.contains("alarms") && !board.at("plan").is_null()) {
    std::erase_if(list, [](const Json& one) { return one.value("match", Json()).is_string(); });
    std::ranges::copy_if(board.at("alarms"), std::inserter(list, list.begin()),
                         [&](const Json& alarm) { return concerns(alarm, feed); });
  }
  std::ranges::stable_sort(list, std::greater{}, [](const Json& alarm) {
    return std::pair(alarm.at("severity") == "error", alarm.at("severity") == "warning");
  });
  return section(alarms, all ? SIZE_MAX : kShownAlarms, alarm_line) + '\n';
}

std::string tally_text(const Json& match) {
  const bool is_counted = !match.at("playing").is_null();
  std::string text = fmt::format("{} of {} {}", match.at(is_counted ? "playing" : "ready").dump(),
                                 match.at("site_count").dump(), is_counted ? "playing" : "ready");
  for (const auto& [key, words] :
       {std::pair{"not_ready", "not"}, {"at_risk", "at risk"}, {"awaited", "not yet known"}}) {
    if (!is_counted && match.at(key) != 0)
      text += fmt::format(", {} {}", match.at(key).dump(), words);
  }
  return text;
}

/// The matches that are on and next, each with the worst of its sites that need a look.
std::string matches_table(const Json& board, const std::string& feed) {
  if (!board.contains("matches")) return "";
  std::vector<Row> rows{{"MATCH", "STATE", "SITES"}};
  for (const Json& match : board.at("matches")) {
    if (match.at("phase") == "over" || !concerns(match, feed)) continue;
    const std::string from = match.at("from");
    rows.push_back({match.at("name"),
                    match.at("phase") == "on"
                        ? "on"
                        : fmt::format("from {} {} UTC", from.substr(0, 10), from.substr(11, 8)),
                    tally_text(match)});
    for (const Json& site : match.at("sites")) {
      const Json& state = site.at(site.at("state").is_null() ? "readiness" : "state");
      if (state != "ready" && state != "live")
        rows.push_back({"  " + site.at("name").get<std::string>(), state, site.at("why")});
    }
  }
  return rows.size() == 1 ? "" : table(rows) + '\n';
}

}  // namespace

std::string overview_text(const Json& overview, bool all, const Json& board) {
  std::vector<Row> rows{{"FEED", "STATE", "SEEN FROM", "ALIGNMENT", "SITES"}};
  Json alarms = Json::array();
  for (const Json& feed : overview.at("feeds")) {
    const std::string name = feed.at("feed");
    rows.push_back({name, state_cell(feed), feed.at("node"), alignment_text(feed.at("alignment")),
                    feed.at("headline")});
    for (const Json& alarm : feed.at("alarms")) {
      alarms.emplace_back(alarm)["text"] = name + ": " + alarm.at("text").get<std::string>();
    }
  }
  for (const Json& port : overview.at("unreachable")) {
    alarms.push_back({{"severity", "warning"},
                      {"text", "no answer from " + port.get<std::string>()},
                      {"nodes", Json::array()}});
  }
  return printable(overview.at("headline")) + '\n' +
         alarms_text(std::move(alarms), board, "", all) + matches_table(board, "") + table(rows);
}

std::string status_text(const Json& status, bool all, const Json& board) {
  const Json& nodes = status.at("nodes");
  const size_t edges =
      nodes.size() > kManyNodes ? kShownEdgesPerParentOfMany : kShownEdgesPerParent;
  const std::string title = fmt::format(
      "{}: {} ({} at {} latency, seen from {})", status.at("feed").get<std::string>(),
      status.at("headline").get<std::string>(), number(status.at("feed_mbps"), 1, " Mbps"),
      status.at("latency_ms").is_null() ? "an unknown" : number(status.at("latency_ms"), 0, " ms"),
      status.at("node").get<std::string>());
  std::string alignment = alignment_text(status.at("alignment"));
  if (!alignment.empty()) alignment += printable(": " + status.at("alignment").value("note", ""));
  return printable(title) + '\n' + (alignment.empty() ? "" : "Edges are " + alignment + '\n') +
         alarms_text(status.at("alarms"), board, status.at("feed"), all) +
         matches_table(board, status.at("feed")) + legs_table(nodes) +
         twins_table(status.at("sites"), all) + Tree(nodes, all ? SIZE_MAX : edges).text() +
         section(status.at("timeline"), all ? SIZE_MAX : kShownIncidents, incident_line);
}

}  // namespace lockstep
