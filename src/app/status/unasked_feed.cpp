#include "app/status/unasked_feed.h"

#include "core/control/decisions.h"
#include "core/host/check_in.h"
#include "core/node/source_verdict.h"

namespace lockstep {
namespace {

void rest(Snapshot& feed) {
  NodeStatus& own = feed.own;
  own.state = own.input && own.input->receiving ? NodeState::kIdle
              : feed.is_off_air                 ? NodeState::kOffAir
                                                : NodeState::kNoInput;
  std::erase(own.troubles, kNobodyAnswers);
  for (NodeView& node : feed.cluster.nodes) {
    if (node.summary->name != own.name) continue;
    NodeSummary summary = *node.summary;
    summary.state = own.state;
    std::erase(summary.troubles, kNobodyAnswers);
    node.summary = std::make_shared<const NodeSummary>(std::move(summary));
  }
}

bool may_come(const AttendanceSheet::Row& row, const Snapshot& feed) {
  const LocalTime now = feed.tournament.attendance_at;
  return row.is_present(now) || row.is_awaited(now);
}

Standing standing_of(const Rights::Host& edge, const AttendanceSheet::Row& row,
                     const Snapshot& feed) {
  const Snapshot::Tournament& set = feed.tournament;
  if (!set.decisions->rights().allows(node_id(edge.name), feed.own.feed, set.date))
    return Standing::kNoRight;
  return may_come(row, feed) ? Standing::kAnswering : Standing::kAbsent;
}

void add_planned_edges(Snapshot& feed) {
  ClusterSnapshot& cluster = feed.cluster;
  if (!feed.tournament.attendance || !cluster.sites.empty()) return;
  const AttendanceSheet& sheet = *feed.tournament.attendance;
  std::map<std::string, std::vector<size_t>> sites;
  for (size_t place = 0; const Rights::Host& host : sheet.plan->placed_hosts()) {
    const AttendanceSheet::Row& row = sheet.rows.at(place++);
    if (host.role != Role::kEdge || std::ranges::count(host.feeds, feed.own.feed) == 0) continue;
    const auto edge = std::make_shared<const NodeSummary>(
        NodeSummary{host.name, host.region, host.site == host.name ? "" : host.site});
    sites[edge->site()].push_back(cluster.nodes.size());
    cluster.nodes.push_back(
        {.summary = edge, .standing = standing_of(host, row, feed), .was_heard = false});
  }
  for (auto& [name, hosts] : sites) cluster.sites.push_back({name, std::move(hosts)});
}

/// One that is there has no part in the feed yet.
void add_absent_relays(Snapshot& feed) {
  if (!feed.tournament.attendance) return;
  const AttendanceSheet& sheet = *feed.tournament.attendance;
  std::vector<NodeView>& nodes = feed.cluster.nodes;
  for (size_t place = 0; const Rights::Host& host : sheet.plan->hosts) {
    const AttendanceSheet::Row& row = sheet.rows.at(place++);
    const auto is_listed = [&](const NodeView& node) { return node.summary->name == host.name; };
    if (host.role != Role::kRelay || may_come(row, feed) || std::ranges::any_of(nodes, is_listed))
      continue;
    nodes.push_back({.summary = std::make_shared<const NodeSummary>(
                         NodeSummary{host.name, host.region, "", Role::kRelay}),
                     .standing = Standing::kAbsent,
                     .was_heard = false});
  }
}

}  // namespace

void describe_if_unasked(Snapshot& feed) {
  NodeStatus& own = feed.own;
  if (own.role != Role::kSource || own.state != NodeState::kStarting || !feed.tournament.decisions)
    return;
  if (!own.date) own.date = feed.tournament.date;
  // A source that hears nobody at all is cut off, and its trouble is true.
  if (!feed.tournament.is_in_touch || std::ranges::count(own.troubles, kNobodyAnswers) == 0) return;
  rest(feed);
  add_absent_relays(feed);
  add_planned_edges(feed);
}

}  // namespace lockstep
