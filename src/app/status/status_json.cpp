#include "app/status/status_json.h"

#include <algorithm>
#include <unordered_map>

#include "app/status/assessment.h"
#include "app/status/charts.h"
#include "app/status/outlook.h"
#include "app/status/wording.h"
#include "core/base/utc_text.h"
#include "core/host/check_in.h"

namespace lockstep {
namespace {

/// Of one incident. The rest are in their own histories.
constexpr size_t kNamedNodes = 128;
constexpr size_t kIncidentsOfEachFeed = 30;

Json ms(std::optional<Duration> span) { return span ? Json(rounded(to_ms(*span), 100)) : Json(); }

template <class T>
Json or_null(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

Json path_json(const std::optional<PathStatus>& path) {
  if (!path) return {};
  return {{"name", path->name},
          {"round_trip_ms", ms(path->round_trip)},
          {"loss", rounded(path->loss, 10'000)}};
}

Json suppliers_json(const std::vector<SupplierStatus>& suppliers) {
  Json list = Json::array();
  for (const SupplierStatus& supplier : suppliers) {
    list.emplace_back(path_json(supplier.path))
        .update({{"line", supplier.line},
                 {"share", rounded(supplier.share)},
                 {"mbps", rounded(supplier.bits_per_second / 1e6)}});
  }
  return list;
}

Json lines_json(const std::vector<LineStatus>& lines) {
  Json list = Json::array();
  for (const LineStatus& line : lines) {
    list.push_back({{"name", line.name},
                    {"state", line.state == LineState::kAlive  ? "alive"
                              : line.state == LineState::kDead ? "dead"
                                                               : "unknown"},
                    {"costly", line.costly},
                    {"bytes_sent", line.bytes_sent},
                    {"bytes_received", line.bytes_received}});
  }
  return list;
}

Json legs_json(const std::vector<LegStatus>& legs) {
  Json list = Json::array();
  for (const LegStatus& leg : legs) {
    Json errors;
    for (size_t index = 0; index < leg.errors.size(); ++index) {
      errors[std::string(kStreamErrorNames[index])] = leg.errors[index];
    }
    list.push_back({{"name", leg.name},
                    {"receiving", leg.receiving},
                    {"trouble", leg.trouble().empty() ? Json() : Json(leg.trouble())},
                    {"datagrams", leg.datagrams},
                    {"lost_datagrams", leg.lost_datagrams},
                    {"errors", std::move(errors)}});
  }
  return list;
}

Json last_mile_json(const std::optional<LastMile>& way) {
  if (!way) return {};
  return {{"round_trip_ms", ms(way->round_trip)},
          {"packets_sent", way->sent},
          {"packets_reported_lost", way->reported_lost},
          {"packets_resent", way->resent}};
}

Json counts_json(const FrameCounts& counts) {
  return {{"frames_missed", counts.frames_missed},
          {"frames_late", counts.frames_late},
          {"no_input_seconds", rounded(to_seconds(counts.without_input))},
          {"no_input_frames", counts.frames_without_input},
          {"unrecorded_seconds", rounded(to_seconds(counts.unrecorded))},
          {"frames_unrecorded", counts.frames_unrecorded},
          {"unknown_seconds", rounded(to_seconds(counts.unknown))},
          {"frames_unknown", counts.frames_unknown}};
}

Json with_tally(const FrameTally& tally, bool has_match, Json row) {
  row.update(counts_json(tally));
  row.update({{"recently_missed", tally.recently_missed},
              {"recently_unrecorded", tally.recently_unrecorded},
              {"recently_unknown", tally.recently_unknown}});
  if (!has_match) return row;
  row["in_match"] = counts_json(tally.in_match);
  row["in_match"]["frames_played"] = tally.in_match.frames_played;
  return row;
}

Json node_json(const NodeView& node, Severity severity, bool has_match) {
  const NodeSummary& summary = *node.summary;
  return with_tally(
      node.tally, has_match && summary.role == Role::kEdge,
      {{"name", summary.name},
       {"role", to_string(summary.role)},
       {"region", summary.region},
       {"site", summary.role == Role::kEdge ? Json(summary.site()) : Json()},
       {"state", state_name(node)},
       {"severity", severity_name(severity)},
       {"heard_ms_ago", node.last_heard_ago / 1ms},
       {"version", summary.version.empty() ? Json() : Json(summary.version)},
       {"last_mile", last_mile_json(summary.last_mile)},
       {"parent", path_json(summary.parent)},
       {"standby", path_json(summary.backup)},
       {"suppliers", suppliers_json(summary.suppliers)},
       {"lines", lines_json(summary.lines)},
       {"legs", legs_json(summary.legs)},
       {"survives_parent_death", summary.survives_parent_death},
       {"hot", summary.why_cold ? Json(summary.why_cold->empty()) : Json()},
       {"why_cold", summary.why_cold > "" ? Json(*summary.why_cold) : Json()},
       {"failovers", summary.failovers},
       {"children", summary.children},
       {"spare_children", or_null(summary.spare_children)},
       {"viewers", or_null(summary.viewers)},
       {"channel", or_null(summary.channel)},
       {"frames_output", node.tally.frames_played},
       {"input_faults", summary.input_faults.empty() ? Json() : Json(summary.input_faults)},
       {"stalls", summary.stalls},
       {"outages", node.history.outages()},
       {"time_to_spare_ms", ms(summary.time_to_spare)},
       {"lowest_latency_ms", ms(summary.lowest_latency)},
       {"clock_locked", summary.clock.locked},
       {"clock_error_ms", ms(summary.clock.estimated_error)},
       {"clock_bound_ms", ms(summary.clock.guaranteed_error)},
       {"trusted_clock", summary.clock.using_trusted_clock},
       {"key_expires",
        summary.key_expires > UtcTime{} ? Json(utc_text(summary.key_expires)) : Json()}});
}

/// The worst alarm of each node, and of each site or any of its hosts.
struct Severities {
  using ByName = std::unordered_map<std::string, Severity>;

  Severities(const Snapshot& snapshot, const Assessment& assessment) {
    // The alarm names the source, and it is the sites that are dark.
    for (const NodeView& node : snapshot.cluster.nodes) {
      const NodeSummary& summary = *node.summary;
      if (node.answers() && summary.role == Role::kEdge && summary.state == NodeState::kNoInput &&
          assessment.is_seen_by_viewers) {
        nodes.emplace(summary.name, Severity::kError);
      }
    }
    ByName of_sites;
    for (const Alarm& alarm : assessment.alarms) {
      if (alarm.severity == Severity::kInfo) continue;
      for (const std::string& name : alarm.sites) of_sites.try_emplace(name, alarm.severity);
      if (!alarm.sites.empty()) continue;
      for (const std::string& name : alarm.nodes) nodes.try_emplace(name, alarm.severity);
    }
    for (const SiteView& site : snapshot.cluster.sites) {
      Severity& worst = sites.emplace_back(in(of_sites, site.name));
      for (const size_t host : site.hosts)
        worst = std::max(worst, in(nodes, snapshot.cluster.nodes[host].summary->name));
    }
  }

  static Severity in(const ByName& known, const std::string& name) {
    const auto found = known.find(name);
    return found != known.end() ? found->second : Severity::kInfo;
  }

  ByName nodes;
  /// In the cluster's order.
  std::vector<Severity> sites;
};

Json nodes_json(const ClusterSnapshot& cluster, const Severities& worst,
                const std::vector<bool>& is_listed) {
  std::vector<bool> is_left_out(cluster.nodes.size());
  for (size_t site = 0; site < cluster.sites.size(); ++site) {
    for (const size_t host : cluster.sites[site].hosts) is_left_out[host] = !is_listed[site];
  }
  std::vector<NodeView> nodes;
  for (size_t node = 0; node < cluster.nodes.size(); ++node) {
    if (!is_left_out[node]) nodes.push_back(cluster.nodes[node]);
  }
  // Shorter names first puts edge-2 before edge-10.
  std::ranges::sort(nodes, {}, [](const NodeView& node) {
    const NodeSummary& summary = *node.summary;
    return std::tuple(summary.role, std::string_view(summary.region), summary.name.size(),
                      std::string_view(summary.name));
  });
  Json list = Json::array();
  for (const NodeView& node : nodes)
    list.push_back(node_json(node, Severities::in(worst.nodes, node.summary->name),
                             cluster.match.has_value()));
  return list;
}

/// An edge with no right sends no reports, so only its check-ins show whether it is there. A source
/// that has just started cannot tell yet, and a taker is not there just because its edge is.
std::optional<bool> stands_by(const Snapshot::Tournament& tournament, size_t host) {
  const AttendanceSheet& sheet = *tournament.attendance;
  const LocalTime now = tournament.attendance_at;
  if (is_taker(sheet.plan->hosts[host].name) || sheet.rows[host].is_awaited(now)) return {};
  return sheet.rows[host].is_present(now);
}

void add_attendance(Json& nodes, const Snapshot::Tournament& tournament) {
  std::unordered_map<std::string, Json*> waiting;
  for (Json& node : nodes) {
    if (node.at("state") == "no_right") waiting[node.at("name")] = &node;
  }
  if (waiting.empty() || !tournament.attendance) return;
  const AttendanceSheet& sheet = *tournament.attendance;
  for (size_t host = 0; host < sheet.rows.size(); ++host) {
    const auto found = waiting.find(sheet.plan->hosts[host].name);
    if (found == waiting.end()) continue;
    const LocalTime now = tournament.attendance_at;
    const LocalTime heard_at = sheet.rows[host].heard_at;
    Json& node = *found->second;
    node["checked_in_ms_ago"] = heard_at == kLongAgo ? Json() : Json((now - heard_at) / 1ms);
    if (const auto is_there = stands_by(tournament, host)) node["standing_by"] = *is_there;
  }
}

void add_attendance_of_sites(Json& sites, const Snapshot::Tournament& tournament) {
  std::unordered_map<std::string, Json*> waiting;
  for (Json& site : sites) {
    if (site.at("state") != "no_right") continue;
    for (const Json& host : site.at("hosts")) waiting[host] = &site;
  }
  if (waiting.empty() || !tournament.attendance) return;
  const AttendanceSheet& sheet = *tournament.attendance;
  for (size_t host = 0; host < sheet.rows.size(); ++host) {
    const auto found = waiting.find(sheet.plan->hosts[host].name);
    const auto is_there = found != waiting.end() ? stands_by(tournament, host) : std::nullopt;
    Json* site = is_there ? found->second : nullptr;
    if (site != nullptr) (*site)["standing_by"] = *is_there || site->value("standing_by", false);
  }
}

void add_next_match(Json& sites, const Snapshot& snapshot) {
  const MatchOutlook* next = next_match_of(snapshot);
  if (next == nullptr) return;
  for (Json& site : sites) {
    const Verdict* verdict = next->verdict_of(site.at("name").get_ref<const std::string&>());
    if (verdict == nullptr) continue;
    site["next_match"] = {{"name", next->match->name},
                          {"readiness", readiness_name(verdict->readiness)},
                          {"why", verdict->why}};
  }
}

Json sites_json(const ClusterSnapshot& cluster, const Severities& worst,
                const std::vector<bool>& is_listed) {
  Json list = Json::array();
  for (size_t index = 0; index < cluster.sites.size(); ++index) {
    if (!is_listed[index]) continue;
    const SiteView& site = cluster.sites[index];
    std::vector<std::string> hosts;
    hosts.reserve(site.hosts.size());
    for (const size_t host : site.hosts) hosts.push_back(cluster.nodes[host].summary->name);
    std::ranges::sort(hosts);
    std::optional<std::string> channel;
    for (const size_t host : site.hosts) {
      const NodeView& node = cluster.nodes[host];
      if (node.answers()) channel = std::max(channel, node.summary->channel);
    }
    list.push_back(with_tally(site.tally, cluster.match.has_value(),
                              {{"name", site.name},
                               {"region", cluster.nodes[site.hosts.front()].summary->region},
                               {"state", state_name(site, cluster)},
                               {"severity", severity_name(worst.sites[index])},
                               {"hosts", hosts},
                               {"channel", or_null(channel)},
                               {"hosts_delivering", count_hosts(site, cluster).delivering},
                               {"frames_played", site.tally.frames_played},
                               {"outages", site.tally.losses.outages()}}));
  }
  return list;
}

void add_to(FrameCounts& sum, const FrameCounts& more) {
  sum.frames_played += more.frames_played;
  sum.frames_missed += more.frames_missed;
  sum.frames_late += more.frames_late;
  sum.frames_without_input += more.frames_without_input;
  sum.frames_unrecorded += more.frames_unrecorded;
  sum.frames_unknown += more.frames_unknown;
}

/// Over all sites and nodes, listed or not.
Json totals_json(const ClusterSnapshot& cluster) {
  FrameTally sum;
  size_t expected = 0;
  size_t playing = 0;
  for (const SiteView& site : cluster.sites) {
    add_to(sum, site.tally);
    add_to(sum.in_match, site.tally.in_match);
    sum.recently_missed += site.tally.recently_missed;
    sum.recently_unrecorded += site.tally.recently_unrecorded;
    sum.recently_unknown += site.tally.recently_unknown;
    const HostCount hosts = count_hosts(site, cluster);
    expected += hosts.expected > 0 ? 1 : 0;
    playing += hosts.delivering > 0 ? 1 : 0;
  }
  std::uint64_t viewers = 0;
  std::uint64_t failovers = 0;
  for (const NodeView& node : cluster.nodes) {
    viewers += node.answers() ? node.summary->viewers.value_or(0) : 0;
    failovers += node.summary->failovers;
  }
  const auto frames = [](const FrameCounts& counts) -> Json {
    return {{"frames_played", counts.frames_played},
            {"frames_missed", counts.frames_missed},
            {"frames_late", counts.frames_late},
            {"no_input_frames", counts.frames_without_input},
            {"frames_unrecorded", counts.frames_unrecorded},
            {"frames_unknown", counts.frames_unknown}};
  };
  Json totals{{"sites", cluster.sites.size()},
              {"sites_expected", expected},
              {"sites_playing", playing},
              {"viewers", viewers},
              {"failovers", failovers},
              {"recently_missed", sum.recently_missed},
              {"recently_unrecorded", sum.recently_unrecorded},
              {"recently_unknown", sum.recently_unknown}};
  totals.update(frames(sum));
  if (cluster.match) totals["in_match"] = frames(sum.in_match);
  return totals;
}

Json timeline_json(const std::vector<Incident>& incidents, UtcTime date) {
  Json list = Json::array();
  for (const Incident& incident : incidents) {
    const Entry& entry = incident.first();
    Json names = Json::array();
    Json frames = Json::object();
    Json lengths = Json::object();
    for (const auto& [name, episode] : incident.members) {
      if (names.size() == kNamedNodes) break;
      names.push_back(*name);
      if (episode->entry.frames > 0) frames[*name] = episode->entry.frames;
      if (is_outage(entry)) {
        lengths[*name] =
            ((episode->ongoing ? date : episode->entry.to) - episode->entry.from) / 1ms;
      }
    }
    const UtcTime end = incident.end(date);
    list.push_back({{"from", utc_text(entry.from)},
                    {"to", utc_text(end)},
                    {"duration_ms", (end - entry.from) / 1ms},
                    {"ongoing", incident.ongoing()},
                    {"kind", incident.cut ? "region_cut" : entry.kind},
                    {"subject", incident.cut ? incident.cut->region : entry.subject},
                    {"severity", severity_name(incident.severity())},
                    {"text", describe(incident, date)},
                    {"node_count", incident.members.size()},
                    {"nodes", std::move(names)},
                    {"frames_missed", std::move(frames)},
                    {"out_for_ms", std::move(lengths)},
                    {"moved_to", moves_of(incident)}});
  }
  return list;
}

Json alignment_json(const std::optional<Alignment>& alignment) {
  return {{"in_step", alignment ? Json(alignment->in_step()) : Json()},
          {"within_ms", alignment ? ms(alignment->within) : Json()},
          {"worst_edge", alignment ? Json(alignment->worst_edge) : Json()},
          {"at_most_ms", alignment ? ms(alignment->at_most) : Json()},
          {"assumes_even_paths", alignment ? Json(alignment->assumes_even_paths()) : Json()},
          {"trusted_regions", alignment ? Json(alignment->trusted_regions) : Json()},
          {"note", alignment ? Json(explain(*alignment)) : Json()},
          {"limit_ms", ms(2 * kClockErrorLimit)},
          {"clock_error_limit_ms", ms(kClockErrorLimit)}};
}

Json streams_json(const std::vector<CarriedStream>& streams) {
  Json list = Json::array();
  for (const CarriedStream& stream : streams) {
    list.push_back({{"pid", stream.pid},
                    {"codec", stream.codec},
                    {"language", stream.language.empty() ? Json() : Json(stream.language)},
                    {"kbps", rounded(stream.bits_per_second / 1e3, 1)}});
  }
  return list;
}

Json input_json(const Snapshot& snapshot) {
  const std::optional<InputStatus>& input = snapshot.own.input;
  if (!input) return {};
  return {{"receiving", input->receiving},
          {"format", input->format},
          {"frames", input->frames},
          {"damaged_frames", input->damaged_frames},
          {"budget_eaten_ms", ms(input->budget_eaten)},
          {"streams", streams_json(snapshot.streams)},
          {"slate", is_slate_up(input->legs)},
          {"thumbnail", snapshot.thumbnail ? Json(snapshot.thumbnail->number) : Json()},
          {"legs", legs_json(input->legs)}};
}

/// The nodes whose main supplier a server is, and if it is gone, where each that it had went.
Json fed_json(const ClusterSnapshot& cluster, const NodeView& server) {
  const std::string& name = server.summary->name;
  const auto& episodes = *server.history.episodes();
  // Children leave a relay that drains some seconds before it goes.
  const UtcTime gone_from =
      server.answers() || episodes.empty() ? kAllTime.to : episodes.back()->entry.from - 12s;
  Json fed = Json::array();
  for (const NodeView& node : cluster.nodes) {
    const std::optional<PathStatus>& parent = node.summary->parent;
    const bool has_left = std::ranges::any_of(*node.history.episodes(), [&](const auto& episode) {
      const Entry& entry = episode->entry;
      return entry.kind == "parent" && entry.subject == name && entry.from >= gone_from;
    });
    if (!has_left && (!parent || parent->name != name)) continue;
    fed.push_back({{"name", node.summary->name},
                   {"state", state_name(node)},
                   {"now_from", parent && node.answers() ? Json(parent->name) : Json()}});
  }
  return fed;
}

/// What the page of one feed and the page of all feeds have in common.
Json feed_json(const Snapshot& snapshot, const Assessment& assessment, const Excerpt& excerpt,
               Json sites) {
  add_attendance_of_sites(sites, snapshot.tournament);
  add_next_match(sites, snapshot);
  const NodeStatus& own = snapshot.own;
  const auto first = [&](const std::vector<std::string>& names) {
    const bool is_whole = snapshot.cluster.sites.size() <= excerpt.most;
    Json list = Json::array();
    for (const std::string& name : names) {
      if (is_whole || list.size() < excerpt.most || name == excerpt.name) list.push_back(name);
    }
    return list;
  };
  Json alarms = Json::array();
  for (const Alarm& alarm : assessment.alarms) {
    alarms.push_back({{"severity", severity_name(alarm.severity)},
                      {"text", alarm.text},
                      {"nodes", first(alarm.nodes)},
                      {"node_count", alarm.nodes.size()},
                      {"sites", first(alarm.sites)},
                      {"site_count", alarm.sites.size()},
                      {"region", alarm.region.empty() ? Json() : Json(alarm.region)},
                      {"match", alarm.match.empty() ? Json() : Json(alarm.match)}});
  }
  const std::optional<UtcTime>& since = snapshot.cluster.counted_since;
  const auto& match = snapshot.cluster.match;
  return {
      {"version", 1},
      {"feed", own.feed},
      {"node", own.name},
      {"role", to_string(own.role)},
      {"state", state_name(own.state)},
      {"date", own.date ? Json(utc_text(*own.date)) : Json()},
      {"epoch", own.epoch},
      {"latency_ms", own.latency > 0s ? ms(own.latency) : Json()},
      {"feed_mbps", rounded(own.feed_bps / 1e6)},
      {"input", input_json(snapshot)},
      {"severity", severity_name(assessment.severity)},
      {"headline", assessment.headline},
      {"seen_by_viewers", assessment.is_seen_by_viewers},
      {"counted_since", since ? Json(utc_text(*since)) : Json()},
      {"match", match ? Json{{"name", match->first}, {"from", utc_text(match->second)}} : Json()},
      {"alignment", alignment_json(assessment.alignment)},
      {"alarms", std::move(alarms)},
      {"totals", totals_json(snapshot.cluster)},
      {"sites", std::move(sites)}};
}

}  // namespace

Json feed_summary_json(const Snapshot& snapshot, const Excerpt& excerpt) {
  const Assessment assessment = assess(snapshot);
  const Severities worst(snapshot, assessment);
  const std::vector<bool> is_listed = excerpt.choose(snapshot.cluster, worst.sites, false);
  return feed_json(snapshot, assessment, excerpt, sites_json(snapshot.cluster, worst, is_listed));
}

Json status_json(const Snapshot& snapshot, const Excerpt& excerpt) {
  const Assessment assessment = assess(snapshot);
  const Severities worst(snapshot, assessment);
  const std::vector<bool> is_listed = excerpt.choose(snapshot.cluster, worst.sites, true);
  Json status =
      feed_json(snapshot, assessment, excerpt, sites_json(snapshot.cluster, worst, is_listed));
  status["nodes"] = nodes_json(snapshot.cluster, worst, is_listed);
  add_attendance(status["nodes"], snapshot.tournament);
  status["timeline"] =
      timeline_json(timeline_of(snapshot.cluster), snapshot.own.date.value_or(UtcTime{}));
  return status;
}

Json incidents_json(const Snapshots& feeds) {
  Json list = Json::array();
  for (const auto& feed : feeds) {
    const size_t most = list.size() + kIncidentsOfEachFeed;
    for (const Incident& incident : timeline_of(feed->cluster)) {
      const std::string& kind = incident.first().kind;
      const bool is_notable =
          incident.severity() != Severity::kInfo || kind == "switch" || kind == "control";
      if (!is_notable || list.size() == most) continue;
      list.push_back({{"feed", feed->own.feed},
                      {"from", utc_text(incident.first().from)},
                      {"severity", severity_name(incident.severity())},
                      {"text", describe(incident, feed->own.date.value_or(UtcTime{}))}});
    }
  }
  return {{"version", 1}, {"incidents", std::move(list)}};
}

std::optional<Json> history_json(const Snapshot& snapshot, const std::string& name) {
  const ClusterSnapshot& cluster = snapshot.cluster;
  const UtcTime date = snapshot.own.date.value_or(UtcTime{});
  const auto is_named = [&](size_t node) { return cluster.nodes[node].summary->name == name; };
  const auto site = std::ranges::find_if(cluster.sites, [&](const SiteView& one) {
    return one.name == name || std::ranges::any_of(one.hosts, is_named);
  });
  Json history{{"feed", snapshot.own.feed}, {"site", nullptr}, {"nodes", Json::array()}};
  if (site != cluster.sites.end()) {
    history["site"] = {{"name", site->name}, {"timeline", timeline_json(timeline_of(*site), date)}};
  }
  for (size_t index = 0; index < cluster.nodes.size(); ++index) {
    if (!is_named(index) &&
        (site == cluster.sites.end() || std::ranges::count(site->hosts, index) == 0)) {
      continue;
    }
    const NodeView& node = cluster.nodes[index];
    const std::string& host = node.summary->name;
    history["nodes"].push_back({{"name", host},
                                {"timeline", timeline_json(timeline_of(node), date)},
                                {"fed", fed_json(cluster, node)},
                                {"charts", snapshot.charts->of_node(host)}});
  }
  return history["nodes"].empty() ? std::nullopt : std::optional(std::move(history));
}

}  // namespace lockstep
