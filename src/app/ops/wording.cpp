#include "app/ops/wording.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace lockstep {

std::string_view state_name(NodeState state) {
  switch (state) {
    case NodeState::kStarting:
      return "starting";
    case NodeState::kLive:
      return "live";
    case NodeState::kStandby:
      return "standby";
    case NodeState::kNoInput:
      return "no_input";
    case NodeState::kOffAir:
      return "off_air";
    case NodeState::kStalled:
      return "stalled";
    case NodeState::kDraining:
      return "draining";
    case NodeState::kIdle:
      return "idle";
    case NodeState::kNoRight:
      return "no_right";
  }
  return "unknown";
}

std::string_view state_name(const NodeView& node) {
  if (node.summary->stopped) return "stopped";
  return node.silent() ? "silent" : state_name(node.summary->state);
}

std::string_view severity_name(Severity severity) {
  if (severity == Severity::kInfo) return "info";
  return severity == Severity::kWarning ? "warning" : "error";
}

std::string counted(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string describe(const Incident& incident) {
  static const std::map<std::string_view, std::string_view> kVerbs{
      {"silent", "stopped answering"},
      {"heard", "answered again"},
      {"restarted", "restarted"},
      {"stopped", "shut down"},
      {"stall", "stalled"},
      {"resume", "resumed"},
      {"playing", "began to play"},
      {"lost_contact", "lost contact with the feed"}};
  const Entry& entry = incident.entry;
  const bool alone = incident.node_count == 1;
  const std::string who = alone ? incident.names.front() : counted(incident.node_count, "node");
  std::string cause = entry.subject.empty() ? "" : " (" + entry.subject + ")";
  std::ranges::replace(cause, '_', ' ');

  if (entry.kind == kGapEntry) {
    return fmt::format("{} missed {}{}{}", who, counted(entry.frames, "frame"),
                       alone ? "" : " in all", cause);
  }
  if (const auto verb = kVerbs.find(entry.kind); verb != kVerbs.end()) {
    return fmt::format("{} {}{}", who, verb->second, cause);
  }
  if (entry.kind == "parent" && !alone) {
    return who + (entry.subject.empty() ? " joined the tree" : " moved away from " + entry.subject);
  }
  return fmt::format("{}: {}", who, entry.message);
}

}  // namespace lockstep
