#include "app/status/wording.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace lockstep {
namespace {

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

std::string cut_text(const Incident& incident, UtcTime date) {
  const Incident::Cut& cut = *incident.cut;
  const std::string length = length_text(incident.end(date) - incident.first().from);
  const bool most_restarted = 2 * cut.restarted > incident.members.size();
  const std::string_view trouble = most_restarted ? "down" : cut.was_frozen ? "frozen" : "cut off";
  std::string text = incident.ongoing()
                         ? fmt::format("{} is cut off, for {} so far", cut.region, length)
                         : fmt::format("{} was {} for {}", cut.region, trouble, length);
  if (cut.restarted > 0 && !incident.ongoing())
    text += fmt::format(", and {} restarted", counted(cut.restarted, "node"));
  if (cut.sites == 0) return text;
  text += ": " + counted(cut.sites, "site");
  if (cut.frames_unrecorded == 0 && incident.ongoing()) return text + " cannot be heard";
  return fmt::format("{} missed {}{}{}", text, cut.frames_unrecorded > 0 ? "up to " : "",
                     counted(cut.frames_missed + cut.frames_unrecorded, "frame"),
                     cut.sites > 1 ? " in all" : "");
}

std::string absence_text(const Incident& incident, const std::string& who, UtcTime date) {
  const bool alone = incident.members.size() == 1;
  const std::string_view ongoing = alone ? "has been" : "have been";
  const std::string_view over = alone ? "was" : "were";
  return fmt::format("{} {} expected, and not heard from, for {}{}", who,
                     incident.ongoing() ? ongoing : over, alone ? "" : "up to ",
                     length_text(incident.end(date) - incident.first().from));
}

}  // namespace

std::string length_text(Duration length) {
  if (length < 100s) return fmt::format("{:.1f} s", to_seconds(length));
  return fmt::format("{} min", (length + 30s) / 1min);
}

std::string_view state_name(NodeState state) {
  const auto index = static_cast<size_t>(state);
  return index < kStateNames.size() ? kStateNames[index] : "unknown";
}

std::string_view state_name(const NodeView& node) {
  if (!node.answers()) return standing_name(node.standing);
  if (!node.was_heard) return "expected";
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

bool mentions(std::initializer_list<std::string_view> names, std::string_view sought) {
  const auto lower = [](unsigned char letter) { return std::tolower(letter); };
  return sought.empty() || std::ranges::any_of(names, [&](std::string_view name) {
           return !std::ranges::search(name, sought, {}, lower, lower).empty();
         });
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
      {kRestartedEpisode, "restarted"},
      {kStartedEpisode,
       "started. Of earlier times it shows only what another source has told it; the rest is in "
       "`lockstep report`"},
      {"stopped", "shut down"},
      {"rejoined", "took up this feed again"},
      {"left", "stopped taking this feed"},
      {"revoked", "lost admission: the key is revoked"},
      {"no_right", "lost the right to this feed"},
      {"playing", "began to play"},
      {"lost_contact", "lost contact with the feed"}};
  if (incident.cut) return cut_text(incident, date);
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
  if (entry.kind == kUnrecordedEpisode) {
    return fmt::format("{} missed up to {}{} (down or unheard, so not recorded)", who,
                       counted(incident.frames(), "frame"), alone ? "" : " in all");
  }
  if (entry.kind == kInputFaultEntry) {
    return fmt::format("the stream was damaged before {} ({})", who, entry.message);
  }
  if (entry.kind == kSilentEpisode && entry.subject == kNeverHeard)
    return absence_text(incident, who, date);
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
