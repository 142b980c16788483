#include "app/ops/assessment.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "app/ops/wording.h"
#include "core/base/utc_text.h"

namespace lockstep {
namespace {

using enum Severity;

/// Half of the one frame by which two sites may differ.
constexpr Duration kClockErrorLimit = 8ms;
/// More than this in a minute at 60 fps is under 99.9%.
constexpr std::uint64_t kTolerableMisses = 3;
constexpr Duration kKeyNotice = 14 * 24h;
constexpr Duration kFrozenAfter = 1s;

/// Something wrong at one node. Nodes with the same `of_many` share an alarm.
struct Finding {
  Severity severity;
  /// Follows the node's name.
  std::string of_one;
  /// Follows "12 edges".
  std::string of_many = of_one;
};

std::optional<Finding> judge_state(const NodeView& node) {
  const NodeSummary& summary = *node.summary;
  if (summary.stopped) {
    return Finding{summary.role == Role::kEdge ? kWarning : kInfo, " was shut down",
                   " were shut down"};
  }
  if (node.silent()) {
    return Finding{kError, " is not answering: dead, or cut off",
                   " are not answering: dead, or cut off"};
  }
  switch (summary.state) {
    case NodeState::kStalled:
      return Finding{kError, " is stalled: the feed is not reaching it",
                     " are stalled: the feed is not reaching them"};
    case NodeState::kNoInput:
      if (summary.role != Role::kSource) return std::nullopt;
      return Finding{kError, " has no input: check the encoder",
                     " have no input: check the encoder"};
    case NodeState::kStarting:
      return Finding{kInfo, " is starting", " are starting"};
    case NodeState::kDraining:
      return Finding{kInfo, " is draining", " are draining"};
    default:
      return std::nullopt;
  }
}

void judge_live_edge(const NodeSummary& edge, Duration latency, std::vector<Finding>& findings) {
  if (edge.lowest_latency > latency) {
    findings.push_back(
        {kWarning, " needs more latency than is set", " need more latency than is set"});
  }
  if (edge.clock.estimated_error > kClockErrorLimit) {
    findings.push_back({kWarning, " may be out of step: clock error is above 8 ms"});
  }
  if (edge.clock.holdover) {
    findings.push_back({kWarning, " is coasting on an old clock solution",
                        " are coasting on an old clock solution"});
  }
}

std::vector<Finding> judge(const NodeView& node, const NodeStatus& own) {
  const NodeSummary& summary = *node.summary;
  std::vector<Finding> findings;
  if (auto finding = judge_state(node)) findings.push_back(std::move(*finding));
  // Then the rest is out of date, or says the same again.
  if (summary.stopped || node.silent() ||
      (summary.role == Role::kSource && summary.state == NodeState::kNoInput))
    return findings;

  if (node.recently_missed > 0) {
    const bool few = node.recently_missed <= kTolerableMisses;
    findings.push_back({few ? kWarning : kError,
                        fmt::format(" has just missed {}", counted(node.recently_missed, "frame")),
                        few ? " have each just missed a few frames" : " have just missed frames"});
  }
  if (own.date && summary.key_expires < *own.date + kKeyNotice) {
    findings.push_back({kWarning,
                        " has a key that expires on " + utc_text(summary.key_expires).substr(0, 10),
                        " have keys that expire within two weeks"});
  }
  if (summary.role == Role::kEdge && summary.state == NodeState::kLive) {
    judge_live_edge(summary, own.latency, findings);
  }
  for (const std::string& trouble : summary.troubles)
    findings.push_back({kWarning, ": " + trouble});
  return findings;
}

std::vector<Alarm> gather_alarms(const Snapshot& snapshot) {
  std::map<std::pair<Role, std::string>, Alarm> groups;
  for (const NodeView& node : snapshot.cluster.nodes) {
    const NodeSummary& summary = *node.summary;
    for (const Finding& finding : judge(node, snapshot.own)) {
      Alarm& alarm = groups[{summary.role, finding.of_many}];
      alarm.severity = finding.severity;
      alarm.nodes.push_back(summary.name);
      alarm.text = alarm.nodes.size() == 1
                       ? summary.name + finding.of_one
                       : counted(alarm.nodes.size(), to_string(summary.role)) + finding.of_many;
    }
  }
  // Within a severity sources come before relays, and those before edges: causes before effects.
  std::vector<Alarm> alarms;
  for (const Severity severity : {kError, kWarning, kInfo}) {
    for (auto& [key, alarm] : groups) {
      if (alarm.severity != severity) continue;
      std::ranges::sort(alarm.nodes);
      alarms.push_back(alarm);
    }
  }
  return alarms;
}

std::string edges_headline(const std::vector<NodeView>& nodes) {
  size_t edges = 0;
  size_t dark = 0;
  size_t with_gaps = 0;
  for (const NodeView& node : nodes) {
    if (node.summary->role != Role::kEdge) continue;
    ++edges;
    if (state_name(node) != state_name(NodeState::kLive)) ++dark;
    if (node.recently_missed > kTolerableMisses) ++with_gaps;
  }
  if (edges == 0) return "No edge has joined";
  if (dark > 0) {
    return fmt::format("{} of {} {} not playing", dark, counted(edges, "edge"),
                       dark == 1 ? "is" : "are");
  }
  if (edges == 1) return with_gaps == 0 ? "The edge is playing" : "The edge is playing, with gaps";
  return fmt::format("{} are playing{}",
                     edges == 2 ? "Both edges" : fmt::format("All {} edges", edges),
                     with_gaps == 0 ? "" : fmt::format(", {} with gaps", with_gaps));
}

std::string headline(const Snapshot& snapshot) {
  const NodeStatus& own = snapshot.own;
  const auto lacks_input = [](const NodeView& node) {
    return node.summary->role == Role::kSource &&
           state_name(node) == state_name(NodeState::kNoInput);
  };
  if (own.state == NodeState::kOffAir) return "Off air";
  if (own.state == NodeState::kNoInput ||
      std::ranges::any_of(snapshot.cluster.nodes, lacks_input)) {
    return "No input at the source";
  }
  if (own.role == Role::kSource) return edges_headline(snapshot.cluster.nodes);
  return fmt::format("This {} is {}", to_string(own.role), state_name(own.state));
}

}  // namespace

Assessment assess(const Snapshot& snapshot) {
  Assessment assessment{.headline = headline(snapshot), .alarms = gather_alarms(snapshot)};
  for (Alarm& alarm : assessment.alarms) {
    if (snapshot.own.state == NodeState::kOffAir) alarm.severity = kInfo;
    assessment.severity = std::max(assessment.severity, alarm.severity);
  }
  return assessment;
}

bool frozen(const Snapshot& snapshot, LocalTime now) {
  return now - snapshot.taken_at > kFrozenAfter;
}

// With no input, or off air, every edge is alike, and a balancer that avoided all would be no help.
std::optional<std::string> unhealthy(const Snapshot& snapshot, LocalTime now) {
  const NodeState state = snapshot.own.state;
  if (state == NodeState::kStarting || state == NodeState::kStalled ||
      state == NodeState::kDraining) {
    return std::string(state_name(state));
  }
  if (frozen(snapshot, now)) return "frozen";
  // With no feed on air, no other edge could do better.
  if (state == NodeState::kLive && snapshot.lacks_playlist) return "no playlist yet";
  return std::nullopt;
}

}  // namespace lockstep
