#include "app/ops/timeline.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <span>
#include <unordered_set>

namespace lockstep {
namespace {

constexpr size_t kMaxIncidents = 200;
/// Each node has an equal share of these, and can never fill more than a quarter of the timeline.
constexpr size_t kEpisodesLookedAt = 8000;
constexpr size_t kMostPerNode = kMaxIncidents / 4;
/// One cause reaches every node within this.
constexpr Duration kTogether = 3s;

/// Episodes with the same key are alike.
auto key_of(const Entry& entry) {
  // These say in their message alone what they are about.
  const bool by_words =
      entry.kind == "trouble" || entry.kind == "control" || entry.kind == "revocation";
  return std::tuple<std::string_view, std::string_view, std::string_view>(
      entry.kind, entry.subject, by_words ? std::string_view(entry.message) : "");
}

void sort_by_time(std::vector<Incident::Member>& members) {
  std::ranges::stable_sort(members, {}, [](const auto& one) { return one.episode->entry.from; });
}

}  // namespace

bool Incident::ongoing() const {
  return std::ranges::any_of(members, [](const Member& one) { return one.episode->ongoing; });
}

UtcTime Incident::end(UtcTime date) const {
  UtcTime end = ongoing() ? date : first().from;
  for (const Member& member : members) end = std::max(end, member.episode->entry.to);
  return end;
}

Severity Incident::severity() const {
  Severity worst = Severity::kInfo;
  for (const Member& member : members) worst = std::max(worst, member.episode->entry.severity);
  return worst;
}

std::uint64_t Incident::frames() const {
  std::uint64_t frames = 0;
  for (const Member& member : members) frames += member.episode->entry.frames;
  return frames;
}

std::vector<Incident> timeline_of(const ClusterSnapshot& cluster) {
  std::vector<Incident::Member> all;
  for (const NodeView& node : cluster.nodes) {
    const std::span episodes(*node.history.episodes());
    const size_t share =
        std::clamp<size_t>(kEpisodesLookedAt / cluster.nodes.size(), 1, kMostPerNode);
    for (const auto& episode : episodes.last(std::min(share, episodes.size()))) {
      all.push_back({&node.summary->name, episode.get()});
    }
  }
  sort_by_time(all);

  struct Open {
    size_t index = 0;
    std::unordered_set<const std::string*> names;
  };
  std::vector<Incident> incidents;
  std::map<decltype(key_of({})), Open> newest;
  for (const Incident::Member& member : all) {
    const Entry& entry = member.episode->entry;
    Open& open = newest[key_of(entry)];
    if (open.names.empty() || open.names.contains(member.name) ||
        entry.from > incidents[open.index].first().from + kTogether) {
      open = {incidents.size()};
      incidents.emplace_back();
    }
    open.names.insert(member.name);
    incidents[open.index].members.push_back(member);
  }
  std::ranges::reverse(incidents);
  incidents.resize(std::min(incidents.size(), kMaxIncidents));
  return incidents;
}

std::vector<Incident> timeline_of(const std::string& name, const History& history) {
  std::vector<Incident::Member> all;
  for (const auto& episode : *history.episodes()) all.push_back({&name, episode.get()});
  sort_by_time(all);
  std::vector<Incident> incidents;
  for (const Incident::Member& member : std::views::reverse(all)) incidents.push_back({{member}});
  return incidents;
}

}  // namespace lockstep
