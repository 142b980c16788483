#include "app/ops/status_json.h"

#include <algorithm>
#include <ranges>
#include <unordered_map>

#include "app/ops/assessment.h"
#include "app/ops/json.h"
#include "app/ops/wording.h"
#include "core/base/utc_text.h"

namespace lockstep {
namespace {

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

Json node_json(const NodeView& node, Severity severity) {
  const NodeSummary& summary = *node.summary;
  return {{"name", summary.name},
          {"role", to_string(summary.role)},
          {"region", summary.region},
          {"state", state_name(node)},
          {"severity", severity_name(severity)},
          {"heard_ms_ago", node.last_heard_ago / 1ms},
          {"parent", path_json(summary.parent)},
          {"standby", path_json(summary.standby)},
          {"survives_parent_death", summary.survives_parent_death},
          {"failovers", summary.failovers},
          {"children", summary.children},
          {"spare_children", or_null(summary.spare_children)},
          {"viewers", or_null(summary.viewers)},
          {"frames_output", summary.frames_output},
          {"frames_missed", summary.frames_missed},
          {"recently_missed", node.recently_missed},
          {"stalls", summary.stalls},
          {"time_to_spare_ms", ms(summary.time_to_spare)},
          {"lowest_latency_ms", ms(summary.lowest_latency)},
          {"clock_locked", summary.clock.locked},
          {"clock_error_ms", ms(summary.clock.estimated_error)},
          {"clock_bound_ms", ms(summary.clock.guaranteed_error)},
          {"key_expires", utc_text(summary.key_expires)}};
}

Json nodes_json(std::vector<NodeView> nodes, const Assessment& assessment) {
  std::unordered_map<std::string_view, Severity> worst;
  for (const Alarm& alarm : assessment.alarms) {
    for (const std::string& name : alarm.nodes) worst.try_emplace(name, alarm.severity);
  }
  // Shorter names first puts edge-2 before edge-10.
  std::ranges::sort(nodes, {}, [](const NodeView& node) {
    const NodeSummary& summary = *node.summary;
    return std::tuple(summary.role, std::string_view(summary.region), summary.name.size(),
                      std::string_view(summary.name));
  });
  Json list = Json::array();
  for (const NodeView& node : nodes) list.push_back(node_json(node, worst[node.summary->name]));
  return list;
}

Json timeline_json(std::vector<Incident> incidents) {
  std::ranges::sort(incidents, {},
                    [](const Incident& one) { return std::tie(one.entry.from, one.entry.kind); });
  Json list = Json::array();
  for (const Incident& incident : std::views::reverse(incidents)) {
    const Entry& entry = incident.entry;
    list.push_back({{"from", utc_text(entry.from)},
                    {"to", utc_text(entry.to)},
                    {"kind", entry.kind},
                    {"subject", entry.subject},
                    {"severity", severity_name(entry.severity)},
                    {"text", describe(incident)},
                    {"node_count", incident.node_count},
                    {"nodes", incident.names}});
  }
  return list;
}

Json input_json(const std::optional<InputStatus>& input) {
  if (!input) return {};
  return {{"receiving", input->receiving},
          {"format", input->format},
          {"frames", input->frames},
          {"damaged_frames", input->damaged_frames},
          {"budget_eaten_ms", ms(input->budget_eaten)}};
}

}  // namespace

std::string status_json(const Snapshot& snapshot, std::span<const Monitor> monitors) {
  const NodeStatus& own = snapshot.own;
  const Assessment assessment = assess(snapshot);
  Json alarms = Json::array();
  for (const Alarm& alarm : assessment.alarms) {
    alarms.push_back({{"severity", severity_name(alarm.severity)},
                      {"text", alarm.text},
                      {"nodes", alarm.nodes}});
  }
  Json pictures = Json::array();
  for (const Monitor& monitor : monitors) {
    pictures.push_back({{"name", monitor.name}, {"url", monitor.url}});
  }
  return json_text({{"version", 1},
                    {"feed", own.feed},
                    {"node", own.name},
                    {"role", to_string(own.role)},
                    {"state", state_name(own.state)},
                    {"date", own.date ? Json(utc_text(*own.date)) : Json()},
                    {"epoch", own.epoch},
                    {"latency_ms", ms(own.latency)},
                    {"feed_mbps", rounded(own.feed_bps / 1e6)},
                    {"input", input_json(own.input)},
                    {"severity", severity_name(assessment.severity)},
                    {"headline", assessment.headline},
                    {"alarms", std::move(alarms)},
                    {"nodes", nodes_json(snapshot.cluster.nodes, assessment)},
                    {"timeline", timeline_json(snapshot.cluster.incidents)},
                    {"monitors", std::move(pictures)}});
}

}  // namespace lockstep
