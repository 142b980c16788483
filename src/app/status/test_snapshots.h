#pragma once

// Made-up clusters, for tests of what is shown.

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "app/status/charts.h"

namespace lockstep {

inline constexpr UtcTime kTestDate{1'800'000'000s};

/// Changes the node with this name.
inline NodeView& change(Snapshot& snapshot, std::string_view name,
                        const std::function<void(NodeSummary&)>& edit = {}) {
  NodeView& node = *std::ranges::find_if(
      snapshot.cluster.nodes, [&](const NodeView& one) { return one.summary->name == name; });
  NodeSummary summary = *node.summary;
  if (edit) edit(summary);
  node.summary = std::make_shared<NodeSummary>(summary);
  return node;
}

/// As the source "main" sees "relay-N" and "edge-N", spread over five regions.
inline Snapshot healthy_cluster(size_t relays, size_t edges) {
  constexpr std::array kRegions{"na", "eu", "sa", "as", "af"};
  Snapshot snapshot{.taken_at = LocalTime{},
                    .own = {.feed = "final",
                            .name = "main",
                            .role = Role::kSource,
                            .state = NodeState::kLive,
                            .date = kTestDate,
                            .latency = 1200ms,
                            .feed_bps = 8e6},
                    .default_feed = "final",
                    .charts = std::make_shared<Charts>()};
  snapshot.own.input = InputStatus{.receiving = true, .format = "H.264 on PID 256"};
  snapshot.own.input->legs = {{.name = "rtp://:5000", .receiving = true}};
  Random random(1);
  const auto add = [&](std::string name, Role role, size_t place, const std::string& parent) {
    NodeSummary node{.name = std::move(name),
                     .region = kRegions.at(place % kRegions.size()),
                     .role = role,
                     .state = NodeState::kLive,
                     .key_expires = kTestDate + 2400h,
                     .survives_parent_death = true,
                     .clock = {.locked = true, .estimated_error = from_ms(random.between(0, 2))}};
    if (!parent.empty()) {
      node.parent = PathStatus{parent, from_ms(random.between(10, 300)),
                               static_cast<float>(random.between(0, 0.07))};
    }
    if (role == Role::kEdge) {
      node.time_to_spare = from_ms(random.between(300, 900));
      node.lowest_latency = 1300ms - *node.time_to_spare;
    }
    if (role == Role::kEdge)
      snapshot.cluster.sites.push_back({node.name, {snapshot.cluster.nodes.size()}});
    snapshot.cluster.nodes.push_back({std::make_shared<NodeSummary>(node)});
  };
  add("main", Role::kSource, 0, "");
  for (size_t index = 0; index < relays; ++index) {
    add(fmt::format("relay-{}", index), Role::kRelay, index,
        index < 10 ? "main" : fmt::format("relay-{}", index % 10));
  }
  for (size_t index = 0; index < edges; ++index) {
    add(fmt::format("edge-{}", index), Role::kEdge, index % relays,
        fmt::format("relay-{}", index % relays));
  }
  return snapshot;
}

/// Makes two edges the hosts of one site.
inline SiteView& make_twins(Snapshot& snapshot, const std::string& site, const std::string& one,
                            const std::string& other) {
  SiteView twins{site};
  for (const std::string& name : {one, other}) {
    const NodeView& host =
        change(snapshot, name, [&](NodeSummary& edge) { edge.given_site = site; });
    twins.hosts.push_back(&host - snapshot.cluster.nodes.data());
    std::erase_if(snapshot.cluster.sites, [&](const SiteView& lone) { return lone.name == name; });
  }
  return snapshot.cluster.sites.emplace_back(std::move(twins));
}

inline Snapshots only(const Snapshot& feed) { return {std::make_shared<Snapshot>(feed)}; }

/// Words that would break a page, a terminal or a metric if they were not kept as text.
inline constexpr std::string_view kAwkwardWords = "<img src=x>\"\\\n\x1b[2J\xff";

/// relay-1 is dead, edge-1 stalled, edge-0 has no good backup, and edge-2 says awkward words.
inline Snapshot troubled_cluster(size_t relays, size_t edges) {
  Snapshot snapshot = healthy_cluster(relays, edges);
  change(snapshot, "relay-1").standing = Standing::kSilent;
  change(snapshot, "edge-1", [](NodeSummary& edge) { edge.state = NodeState::kStalled; });
  change(snapshot, "edge-0", [](NodeSummary& edge) {
    edge.survives_parent_death = false;
    edge.troubles = {"frames would be lost if relay-0 died"};
  });
  change(snapshot, "edge-2", [](NodeSummary& edge) {
    edge.region = kAwkwardWords;
    edge.troubles = {std::string(kAwkwardWords)};
    edge.lines.assign(2, {.name = std::string(kAwkwardWords), .state = LineState::kDead});
    edge.parent->loss = -NAN;
  }).tally = {{.frames_missed = 2}, {.frames_missed = 2}, 2, {}, 0, 0, 0, 2};

  const UtcTime at = kTestDate - 20s;
  const auto note = [&](const char* name, Entry entry) {
    entry.from = entry.to = at;
    change(snapshot, name).history.add(entry, 100);
  };
  note("relay-1", {.kind = "silent", .severity = Severity::kError});
  note("edge-1", {.kind = "stall", .severity = Severity::kError, .subject = "cut_off"});
  note("edge-2", {.kind = "gap", .severity = Severity::kWarning, .subject = "late", .frames = 2});
  for (const char* edge : {"edge-0", "edge-2"}) {
    note(edge, {.kind = "parent", .subject = "relay-1", .moved_to = "relay-0"});
  }
  return snapshot;
}

}  // namespace lockstep
