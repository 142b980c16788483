#include "app/status/match_board.h"

#include <fmt/format.h>

#include <ranges>

#include "app/status/assessment.h"
#include "app/status/outlook.h"
#include "app/status/wording.h"
#include "core/base/taker_name.h"
#include "core/base/utc_text.h"
#include "core/control/decisions.h"
#include "core/node/source_verdict.h"

namespace lockstep {
namespace {

using enum Readiness;
using Match = Rights::Match;

constexpr size_t kRowsOfEachMatch = 3;
constexpr size_t kMostRows = 200;
constexpr size_t kNamedInAlarm = 3;

/// "Lacking: a, b, c and 2 more". `names` may be only the first of `total`.
std::string first_names(std::string_view label, const std::vector<std::string>& names,
                        size_t total) {
  const std::span first(names.data(), std::min(names.size(), kNamedInAlarm));
  return fmt::format("{}: {}{}", label, fmt::join(first, ", "),
                     total > first.size() ? fmt::format(" and {} more", total - first.size()) : "");
}

Json alarm_of_plan(const Json& plan) {
  std::vector<std::string> names;
  for (const Json& host : plan.at("lacking")) names.push_back(host.at("name"));
  const size_t lacking = plan.at("host_count").get<size_t>() - plan.at("in_force").get<size_t>() -
                         plan.at("awaited").get<size_t>();
  return {{"severity", "warning"},
          {"text", "The plan is not in force at " + counted(lacking, "host")},
          {"cause", first_names("Lacking", names, lacking)},
          {"match", nullptr},
          {"feeds", nullptr}};
}

/// One site in one match.
struct SiteRow {
  const EntitledSite* site = nullptr;
  const Verdict* verdict = nullptr;
  /// Over the match's feeds that this source has, once it is on.
  std::uint64_t frames_played = 0;
  std::uint64_t frames_owed = 0;
  /// "live", or its state in a feed that it does not play. Empty if no feed tells.
  std::string_view state;

  [[nodiscard]] bool is_dark() const { return !state.empty() && state != "live"; }
  [[nodiscard]] double share() const {
    return frames_owed == 0 ? 1
                            : static_cast<double>(frames_played) / static_cast<double>(frames_owed);
  }
  /// Rounded down, so that 100 means all.
  [[nodiscard]] Json percent() const {
    return frames_owed == 0 ? Json() : Json(std::floor(share() * 1e5) / 1e3);
  }
};

/// Null unless a source that leads the feed shows its slate.
const NodeSummary* source_on_slate(const Snapshot& feed) {
  const auto found = std::ranges::find_if(feed.cluster.nodes, [](const NodeView& node) {
    return node.answers() && node.summary->state != NodeState::kStandby &&
           is_slate_up(node.summary->legs);
  });
  return found != feed.cluster.nodes.end() ? found->summary.get() : nullptr;
}

/// The making of one page.
class BoardPage {
 public:
  BoardPage(const Snapshots& feeds, const Snapshot::Tournament& tournament)
      : decisions_(*tournament.decisions),
        sheet_(*tournament.attendance),
        outlook_(*feeds.front()->outlook),
        hosts_(*outlook_.hosts),
        date_(tournament.date),
        now_(tournament.attendance_at),
        judge_(sheet_, progress_of(tournament.decisions->position()), now_) {
    for (const auto& feed : feeds) feeds_[feed->own.feed] = feed.get();
  }

  [[nodiscard]] Json match_json(const MatchOutlook& one, const MatchBoard::Query& query) const {
    const Match& match = *one.match;
    if (match.period.until <= date_) return heading_json(match);
    std::vector<SiteRow> rows = rows_of(one);
    Json json = heading_json(match);
    json["site_count"] = rows.size();
    for (const Readiness readiness : {kReady, kAwaited, kAtRisk, kNotReady})
      json[std::string(readiness_name(readiness))] = one.count(readiness);
    const bool is_counted = match.period.contains(date_) && !feeds_of(match).empty();
    json["playing"] = is_counted ? Json(std::ranges::count(rows, "live", &SiteRow::state)) : Json();
    json["not_playing"] =
        is_counted ? Json(std::ranges::count_if(rows, &SiteRow::is_dark)) : Json();
    const auto least = std::ranges::min_element(
        rows, {}, [](const SiteRow& row) { return std::pair(row.frames_owed == 0, row.share()); });
    json["least_share_percent"] = least != rows.end() ? least->percent() : Json();

    const bool is_chosen = query.match == match.name;
    if (is_chosen)
      std::erase_if(rows, [&](const SiteRow& row) { return !is_found(row, query.find); });
    json["sites_found"] = rows.size();
    const std::span listed(rows.data(),
                           std::min(rows.size(), is_chosen ? kMostRows : kRowsOfEachMatch));
    std::ranges::partial_sort(rows, rows.begin() + std::ssize(listed), {}, [](const SiteRow& row) {
      return std::tuple(!row.is_dark(), row.share(), row.verdict->readiness, row.site);
    });
    Json& sites = json["sites"] = Json::array();
    for (const SiteRow& row : listed) sites.push_back(row_json(row));
    return json;
  }

  [[nodiscard]] Json heading_json(const Match& match) const {
    const auto [from, until] = match.period;
    const auto planned = decisions_.facts().get<MatchFact>(fact::key(fact::kMatch, match.name));
    const bool is_extended = planned && planned->period.until < until;
    return {{"name", match.name},
            {"feeds", match.feeds},
            {"from", utc_text(from)},
            {"until", match.period.has_end() ? Json(utc_text(until)) : Json()},
            {"extra_time_from", is_extended ? Json(utc_text(planned->period.until)) : Json()},
            {"phase", date_ >= until  ? "over"
                      : date_ >= from ? "on"
                                      : "next"}};
  }

  /// Those of matches with sites that are not ready come first.
  [[nodiscard]] Json alarms_json() const {
    std::array<Json, 2> by_gravity{Json::array(), Json::array()};
    for (const MatchOutlook& one : outlook_.matches) {
      for (const Alarm& alarm : alarms_before_kick_off(one, outlook_, date_)) {
        const bool is_grave = one.verdict_of(alarm.sites.front())->readiness == kNotReady;
        const std::string_view label = is_grave ? "Not ready" : "At risk";
        by_gravity.at(is_grave ? 0 : 1)
            .push_back({{"severity", severity_name(alarm.severity)},
                        {"text", alarm.text},
                        {"cause", first_names(label, alarm.sites, alarm.sites.size())},
                        {"match", alarm.match},
                        {"feeds", one.match->feeds}});
      }
    }
    for (Json& alarm : by_gravity[1]) by_gravity[0].push_back(std::move(alarm));
    return by_gravity[0];
  }

  [[nodiscard]] Json plan_json(const Position& position) const {
    Json lacking = Json::array();
    size_t count = 0;
    size_t in_force = 0;
    size_t awaited = 0;
    for (size_t host = 0; host < hosts_.size(); ++host) {
      if (is_taker(hosts_[host].name)) continue;
      ++count;
      const Verdict verdict = judge_.of_plan(host);
      if (verdict.readiness == kReady) {
        ++in_force;
      } else if (verdict.readiness == kAwaited) {
        ++awaited;
      } else if (lacking.size() < kMostRows) {
        lacking.push_back({{"name", hosts_[host].name},
                           {"role", to_string(hosts_[host].role)},
                           {"why", verdict.why}});
      }
    }
    const UtcTime stamp = std::max(sheet_.plan->planned_at, sheet_.plan->applied_at);
    return {{"date", stamp > UtcTime{} ? Json(utc_text(stamp)) : Json()},
            {"entry", position.index},
            {"host_count", count},
            {"in_force", in_force},
            {"awaited", awaited},
            {"lacking", std::move(lacking)}};
  }

  [[nodiscard]] Json slates_json() const {
    Json slates = Json::array();
    for (const std::string& name : sheet_.plan->slates) {
      const auto command = decisions_.control(name, RecordKind::kSlateOn);
      const auto feed = feeds_.find(name);
      const bool is_own = feed != feeds_.end();
      const NodeSummary* source = is_own ? source_on_slate(*feed->second) : nullptr;
      slates.push_back(
          {{"feed", name},
           {"on", command && command->in_force},
           {"up", is_own ? Json(source != nullptr) : Json()},
           {"no_input", source != nullptr ? Json(!has_encoders_pictures(source->legs)) : Json()},
           {"off_air", decisions_.is_off_air(name, date_)}});
    }
    return slates;
  }

 private:
  [[nodiscard]] std::vector<const Snapshot*> feeds_of(const Match& match) const {
    std::vector<const Snapshot*> own;
    for (const std::string& name : match.feeds) {
      if (const auto feed = feeds_.find(name); feed != feeds_.end()) own.push_back(feed->second);
    }
    return own;
  }

  [[nodiscard]] std::vector<SiteRow> rows_of(const MatchOutlook& one) const {
    const std::vector<const Snapshot*> feeds = feeds_of(*one.match);
    std::vector<SiteRow> rows;
    rows.reserve(one.sites->size());
    for (const EntitledSite& site : *one.sites) {
      rows.push_back({&site, &one.verdicts[rows.size()]});
      if (!one.match->period.contains(date_)) continue;
      for (const Snapshot* feed : feeds) add_play(rows.back(), *one.match, feed->cluster);
    }
    return rows;
  }

  static void add_play(SiteRow& row, const Match& match, const ClusterSnapshot& cluster) {
    const std::string& name = row.site->name;
    const auto site = std::ranges::lower_bound(cluster.sites, name, {}, &SiteView::name);
    if (site == cluster.sites.end() || site->name != name) return;
    if (count_hosts(*site, cluster).expected > 0 && !row.is_dark())
      row.state = state_name(*site, cluster);
    if (!cluster.match || cluster.match->first != match.name) return;
    const FrameCounts& counts = site->tally.in_match;
    row.frames_played +=
        counts.frames_played - std::min(counts.frames_played, counts.frames_of_slate);
    row.frames_owed += counts.frames_played + counts.frames_missed + counts.frames_late +
                       counts.frames_without_input + counts.frames_unrecorded +
                       counts.frames_unknown + counts.frames_of_standby;
  }

  [[nodiscard]] bool is_found(const SiteRow& row, std::string_view sought) const {
    return std::ranges::any_of(row.site->hosts, [&](size_t place) {
      const Rights::Host& host = hosts_[place];
      return mentions({host.name, host.site, host.region}, sought);
    });
  }

  [[nodiscard]] Json host_json(size_t host) const {
    const AttendanceSheet::Row& row = sheet_.rows[host];
    const auto measured = [&](int value) {
      return row.is_present(now_) && row.last.servers > 0 ? Json(value) : Json();
    };
    return {{"name", hosts_[host].name},
            {"heard_ms_ago", row.heard_at == kLongAgo ? Json() : Json((now_ - row.heard_at) / 1ms)},
            {"servers", measured(row.last.servers)},
            {"round_trip_ms", measured(row.last.round_trip_ms)},
            {"jitter_ms", measured(row.last.jitter_ms)},
            {"loss_percent", measured(row.last.loss_percent)},
            {"drift_ppm", measured(row.last.drift_ppm)}};
  }

  [[nodiscard]] Json row_json(const SiteRow& row) const {
    const Rights::Host& first = hosts_[row.site->hosts.front()];
    Json hosts = Json::array();
    for (const size_t host : row.site->hosts) hosts.push_back(host_json(host));
    return {{"name", row.site->name},
            {"region", first.region},
            {"readiness", readiness_name(row.verdict->readiness)},
            {"why", row.verdict->why},
            {"state", row.state.empty() ? Json() : Json(row.state)},
            {"share_percent", row.percent()},
            {"hosts", std::move(hosts)}};
  }

  const Decisions& decisions_;
  const AttendanceSheet& sheet_;
  const Outlook& outlook_;
  const std::vector<Rights::Host>& hosts_;
  UtcTime date_;
  LocalTime now_;
  ReadinessJudge judge_;
  std::map<std::string_view, const Snapshot*> feeds_;
};

}  // namespace

Json MatchBoard::json(const Snapshots& feeds, const Query& query) {
  const Snapshot::Tournament& tournament = feeds.front()->tournament;
  Json board{{"version", 1},
             {"date", nullptr},
             {"plan", nullptr},
             {"alarms", Json::array()},
             {"matches", Json::array()},
             {"slates", Json::array()},
             {"switches", Json::array()}};
  if (!feeds.front()->outlook) return board;
  const BoardPage page(feeds, tournament);
  board["date"] = utc_text(tournament.date);
  board["plan"] = page.plan_json(tournament.decisions->position());
  if (query.wants_titles && tournament.decisions->table())
    board["titles"] = tournament.decisions->table()->titles;
  board["slates"] = page.slates_json();
  board["switches"] = switches_.json(feeds, query.match);
  for (const MatchOutlook& one : feeds.front()->outlook->matches)
    board["matches"].push_back(page.match_json(one, query));
  board["alarms"] = page.alarms_json();
  if (!board["plan"]["lacking"].empty()) board["alarms"].push_back(alarm_of_plan(board["plan"]));
  return board;
}

}  // namespace lockstep
