#include "app/ops/wording.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace lockstep {
namespace {

std::string length_text(Duration length) {
  if (length < 100s) return fmt::format("{:.1f} s", to_seconds(length));
  return fmt::format("{} min", (length + 30s) / 1min);
}

/// So that no one node chooses the words that are shown for all.
std::string_view commonest_message(const Incident& incident) {
  std::map<std::string_view, size_t> counts;
  for (const Incident::Member& member : incident.members) ++counts[member.episode->entry.message];
  return std::ranges::max_element(counts, {}, [](const auto& one) { return one.second; })->first;
}

std::string moves_text(const Incident& incident) {
  constexpr size_t kNamedParents = 4;
  const std::map<std::string, size_t> moves = moves_of(incident);
  std::vector<std::pair<std::string, size_t>> busiest(moves.begin(), moves.end());
  std::ranges::stable_sort(busiest, std::greater{}, [](const auto& move) { return move.second; });
  std::string text;
  for (size_t index = 0; index < std::min(busiest.size(), kNamedParents); ++index) {
    text += fmt::format("{} {} to {}", index == 0 ? ":" : ",", busiest[index].second,
                        busiest[index].first);
  }
  return busiest.size() > kNamedParents ? text + ", and others elsewhere" : text;
}

}  // namespace

std::string_view state_name(NodeState state) {
  const auto index = static_cast<size_t>(state);
  return index < kStateNames.size() ? kStateNames[index] : "unknown";
}

std::string_view state_name(const NodeView& node) {
  if (!node.answers()) return standing_name(node.standing);
  const NodeSummary& summary = *node.summary;
  return summary.state == NodeState::kLive && summary.delivers_nothing ? "no_output"
                                                                       : state_name(summary.state);
}

std::string_view state_name(const SiteView& site, const ClusterSnapshot& cluster) {
  return state_name(cluster.nodes[std::ranges::min(site.hosts, {}, [&](size_t host) {
    return std::pair(!cluster.nodes[host].delivers(), cluster.nodes[host].standing);
  })]);
}

std::string_view severity_name(Severity severity) {
  if (severity == Severity::kInfo) return "info";
  return severity == Severity::kWarning ? "warning" : "error";
}

std::string counted(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::map<std::string, size_t> moves_of(const Incident& incident) {
  std::map<std::string, size_t> moves;
  for (const Incident::Member& member : incident.members) {
    const std::string& parent = member.episode->entry.moved_to;
    if (!parent.empty()) ++moves[parent];
  }
  return moves;
}

std::string describe(const Incident& incident, UtcTime date) {
  static const std::map<std::string_view, std::string_view> kVerbs{
      {kSilentEpisode, "stopped answering"},
      {kStallEpisode, "stalled"},
      {kDarkEpisode, "went dark"},
      {"line", "changed line"},
      {"restarted", "restarted"},
      {"stopped", "shut down"},
      {"rejoined", "took up this feed again"},
      {"left", "stopped taking this feed"},
      {"revoked", "lost admission: the key is revoked"},
      {"no_right", "lost the right to this feed"},
      {"playing", "began to play"},
      {"lost_contact", "lost contact with the feed"}};
  const Entry& entry = incident.first();
  const bool alone = incident.members.size() == 1;
  const std::string who =
      alone ? *incident.members.front().name : counted(incident.members.size(), "node");
  std::string cause = entry.subject.empty() ? "" : " (" + entry.subject + ")";
  std::ranges::replace(cause, '_', ' ');

  if (entry.kind == kGapEntry) {
    return fmt::format("{} missed {}{}{}", who, counted(incident.frames(), "frame"),
                       alone ? "" : " in all", cause);
  }
  if (is_outage(entry)) {
    cause = fmt::format(" for {}{}{}{}", alone ? "" : "up to ",
                        length_text(incident.end(date) - entry.from),
                        incident.ongoing() ? " so far" : "", cause);
  }
  if (const auto verb = kVerbs.find(entry.kind); verb != kVerbs.end()) {
    return fmt::format("{} {}{}", who, verb->second, cause);
  }
  if (entry.kind != "parent" || alone)
    return fmt::format("{}: {}", who, commonest_message(incident));
  if (entry.subject.empty()) return who + " joined the tree";
  return fmt::format("{} moved away from {}{}", who, entry.subject, moves_text(incident));
}

}  // namespace lockstep
