#include "app/status/match_board.h"

#include <ranges>

#include "app/status/assessment.h"
#include "app/status/readiness.h"
#include "app/status/wording.h"
#include "core/base/taker_name.h"
#include "core/base/utc_text.h"
#include "core/control/decisions.h"

namespace lockstep {
namespace {

using enum Readiness;
using Match = Rights::Match;
using Taker = MatchBoard::Taker;

constexpr size_t kRowsOfEachMatch = 3;
constexpr size_t kMostRows = 200;
/// A match stays this long after its end, for the timeline.
constexpr Duration kKeptAfterEnd = 1h;

const std::string& site_of(const Rights::Host& host) {
  return host.site.empty() ? host.name : host.site;
}

bool has(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

/// In order of kick-off: those that are on or just over, and the next on each feed.
std::vector<const Match*> current_matches(const Rights& plan, UtcTime date) {
  std::vector<const Match*> all;
  for (const Match& match : plan.matches) {
    if (match.period.until + kKeptAfterEnd > date) all.push_back(&match);
  }
  std::ranges::stable_sort(all, {}, [](const Match* match) { return match->period.from; });
  std::set<std::string_view> has_next;
  std::vector<const Match*> current;
  for (const Match* match : all) {
    const size_t before = has_next.size();
    if (match->period.from > date) has_next.insert(match->feeds.begin(), match->feeds.end());
    if (match->period.from <= date || has_next.size() > before) current.push_back(match);
  }
  return current;
}

/// One site in one match.
struct SiteRow {
  const Taker* taker = nullptr;
  Verdict verdict;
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

/// The making of one page.
class BoardPage {
 public:
  BoardPage(const Snapshots& feeds, const Snapshot::Tournament& tournament)
      : decisions_(*tournament.decisions),
        sheet_(*tournament.attendance),
        hosts_(sheet_.plan->placed_hosts()),
        date_(tournament.date),
        now_(tournament.attendance_at),
        judge_(sheet_, progress_of(tournament.decisions->position()), now_) {
    for (const auto& feed : feeds) feeds_[feed->own.feed] = feed.get();
  }

  /// Adds the rates of the match's feeds to those of the hosts that take them.
  void add_rates(const Match& match, const std::vector<Taker>& takers,
                 std::vector<double>& bps) const {
    for (const Snapshot* feed : feeds_of(match)) {
      for (const Taker& taker : takers) {
        for (const size_t host : taker.hosts)
          bps[host] += has(hosts_[host].feeds, feed->own.feed) ? feed->own.feed_bps : 0;
      }
    }
  }

  [[nodiscard]] Json match_json(const Match& match, const std::vector<Taker>& takers,
                                const std::vector<double>& bps,
                                const MatchBoard::Query& query) const {
    std::vector<SiteRow> rows = rows_of(match, takers, bps);
    Json json = heading_json(match);
    json["site_count"] = rows.size();
    for (const Readiness readiness : {kReady, kAwaited, kAtRisk, kNotReady}) {
      json[std::string(readiness_name(readiness))] = std::ranges::count(
          rows, readiness, [](const SiteRow& row) { return row.verdict.readiness; });
    }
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
      return std::tuple(!row.is_dark(), row.share(), row.verdict.readiness, row.taker);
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

  [[nodiscard]] Json plan_json(const Position& position) const {
    Json lacking = Json::array();
    size_t count = 0;
    size_t in_force = 0;
    for (size_t host = 0; host < hosts_.size(); ++host) {
      if (is_taker(hosts_[host].name)) continue;
      ++count;
      const Verdict verdict = judge_.of_plan(host);
      if (verdict.readiness == kReady) {
        ++in_force;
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
            {"lacking", std::move(lacking)}};
  }

  [[nodiscard]] Json slates_json() const {
    const auto shows_slate = [](const NodeView& node) {
      return node.answers() && node.summary->state != NodeState::kStandby &&
             is_slate_up(node.summary->legs);
    };
    Json slates = Json::array();
    for (const std::string& name : sheet_.plan->slates) {
      const auto command = decisions_.control(name, RecordKind::kSlateOn);
      const auto feed = feeds_.find(name);
      const Json is_up = feed == feeds_.end()
                             ? Json()
                             : Json(std::ranges::any_of(feed->second->cluster.nodes, shows_slate));
      slates.push_back({{"feed", name},
                        {"on", command && command->in_force},
                        {"up", is_up},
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

  [[nodiscard]] std::vector<SiteRow> rows_of(const Match& match, const std::vector<Taker>& takers,
                                             const std::vector<double>& bps) const {
    const std::vector<const Snapshot*> feeds = feeds_of(match);
    Duration latency{};
    for (const Snapshot* feed : feeds)
      latency = latency == 0ns ? feed->own.latency : std::min(latency, feed->own.latency);
    std::vector<SiteRow> rows;
    rows.reserve(takers.size());
    for (const Taker& taker : takers) {
      rows.push_back({&taker, judge_site(taker, latency, bps)});
      if (!match.period.contains(date_)) continue;
      for (const Snapshot* feed : feeds) add_play(rows.back(), match, feed->cluster);
    }
    return rows;
  }

  /// A site plays if any of its hosts does, and is at risk unless all would.
  [[nodiscard]] Verdict judge_site(const Taker& taker, Duration latency,
                                   const std::vector<double>& bps) const {
    Verdict site;
    Readiness best = kNotReady;
    for (const size_t host : taker.hosts) {
      const Verdict own = judge_.of_edge(host, {latency, bps[host]});
      best = std::max(best, own.readiness);
      site.readiness = std::min(site.readiness, own.readiness);
      if (own.readiness != kReady)
        site.why += (site.why.empty() ? "" : "; ") + hosts_[host].name + ' ' + own.why;
    }
    if (best != kNotReady) site.readiness = std::max(site.readiness, kAtRisk);
    return site;
  }

  void add_play(SiteRow& row, const Match& match, const ClusterSnapshot& cluster) const {
    const std::string& name = site_of(hosts_[row.taker->hosts.front()]);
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
                       counts.frames_of_standby;
  }

  [[nodiscard]] bool is_found(const SiteRow& row, std::string_view sought) const {
    return std::ranges::any_of(row.taker->hosts, [&](size_t place) {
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
    const Rights::Host& first = hosts_[row.taker->hosts.front()];
    Json hosts = Json::array();
    for (const size_t host : row.taker->hosts) hosts.push_back(host_json(host));
    return {{"name", site_of(first)},
            {"region", first.region},
            {"readiness", readiness_name(row.verdict.readiness)},
            {"why", row.verdict.why},
            {"state", row.state.empty() ? Json() : Json(row.state)},
            {"share_percent", row.percent()},
            {"hosts", std::move(hosts)}};
  }

  const Decisions& decisions_;
  const AttendanceSheet& sheet_;
  std::vector<Rights::Host> hosts_;
  UtcTime date_;
  LocalTime now_;
  ReadinessJudge judge_;
  std::map<std::string_view, const Snapshot*> feeds_;
};

}  // namespace

const std::vector<Taker>& MatchBoard::takers_of(const Match& match, const RightsIndex& rights) {
  const auto [known, is_new] = takers_.try_emplace(&match);
  if (!is_new) return known->second;
  std::map<std::string_view, Taker> sites;
  for (size_t place = 0; place < plan_->hosts.size(); ++place) {
    const Rights::Host& host = plan_->hosts[place];
    const auto takes = [&](const std::string& feed) {
      return has(host.feeds, feed) &&
             rights.allows_some(node_id(host.name), feed, match.own_time());
    };
    if (host.role == Role::kEdge && std::ranges::any_of(match.feeds, takes))
      sites[site_of(host)].hosts.push_back(place);
  }
  for (auto& [name, taker] : sites) known->second.push_back(std::move(taker));
  return known->second;
}

Json MatchBoard::json(const Snapshots& feeds, const Query& query) {
  const Snapshot::Tournament& tournament = feeds.front()->tournament;
  Json board{{"version", 1},
             {"date", nullptr},
             {"plan", nullptr},
             {"matches", Json::array()},
             {"slates", Json::array()},
             {"switches", Json::array()}};
  if (!tournament.attendance || tournament.attendance->rows.empty()) return board;
  if (std::exchange(plan_, tournament.attendance->plan) != tournament.attendance->plan)
    takers_.clear();
  const RightsIndex& rights = tournament.decisions->rights();
  const BoardPage page(feeds, tournament);
  board["date"] = utc_text(tournament.date);
  board["plan"] = page.plan_json(tournament.decisions->position());
  board["slates"] = page.slates_json();
  board["switches"] = switches_.json(feeds, query.match);

  const std::vector<const Match*> matches = current_matches(*plan_, tournament.date);
  // Each host's line has to carry all the matches that are on at once.
  std::vector<double> bps;
  std::optional<UtcTime> rates_at;
  for (const Match* match : matches) {
    if (match->period.until <= tournament.date) {
      board["matches"].push_back(page.heading_json(*match));
      continue;
    }
    const UtcTime start = std::max(match->period.from, tournament.date);
    if (std::exchange(rates_at, start) != start) {
      bps.assign(plan_->hosts.size(), 0);
      for (const Match* other : matches) {
        if (other->period.contains(start)) page.add_rates(*other, takers_of(*other, rights), bps);
      }
    }
    board["matches"].push_back(page.match_json(*match, takers_of(*match, rights), bps, query));
  }
  return board;
}

}  // namespace lockstep
