#include "app/status/timeline.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <unordered_set>

#include "core/account/runs.h"
#include "core/feed/cause.h"

namespace lockstep {
namespace {

constexpr size_t kMaxIncidents = 200;
/// Each node has an equal share of these, and can never fill more than a quarter of the timeline.
constexpr size_t kEpisodesLookedAt = 8000;
constexpr size_t kMostPerNode = kMaxIncidents / 4;
/// One cause reaches every node within this.
constexpr Duration kTogether = 3s;
/// A node whose parent cannot tell of its silence is found out this much later than the others.
constexpr Duration kCutTogether = 5s;
/// What a cut does to a node may be dated this much before its silence, or come this much after.
constexpr Duration kAroundCut = 4s;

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

void add_members(const std::string& name, const History& history, size_t most,
                 std::vector<Incident::Member>& members) {
  auto episodes = *history.episodes();
  keep_weightiest(episodes, most);
  for (const auto& episode : episodes) members.push_back({&name, episode.get()});
}

/// Of members that are in order of time.
std::vector<Incident> group(const std::vector<Incident::Member>& members, Duration together) {
  struct Open {
    size_t index = 0;
    std::unordered_set<const std::string*> names;
  };
  std::vector<Incident> incidents;
  std::map<decltype(key_of({})), Open> newest;
  for (const Incident::Member& member : members) {
    const Entry& entry = member.episode->entry;
    Open& open = newest[key_of(entry)];
    if (open.names.empty() || open.names.contains(member.name) ||
        entry.from > incidents[open.index].first().from + together) {
      open = {incidents.size()};
      incidents.emplace_back();
    }
    open.names.insert(member.name);
    incidents[open.index].members.push_back(member);
  }
  return incidents;
}

Span span_of(const Episode& episode) {
  return {episode.entry.from, episode.ongoing ? kAllTime.to : episode.entry.to};
}

/// The time in which a cut explains what its nodes tell.
Span around(const Incident& cut) {
  return {cut.first().from - kAroundCut, cut.end(kAllTime.to) + kAroundCut};
}

bool is_late_waking(const Entry& entry) {
  return entry.kind == kGapEntry && entry.subject == to_string(Cause::kTooLate);
}

/// Whether a host slept through most of `outage`, which is then no fault of its line.
bool is_freeze(const Entry& entry, const Span& outage) {
  const Span around{outage.from - kAroundCut, outage.to};
  return is_late_waking(entry) && (entry.span() & Spans(around)).total() > outage.length() / 2;
}

/// Any other lateness of the host's is no part of a cut, however near to it.
bool is_hosts_own(const Entry& entry, const Incident& cut) {
  if (entry.kind == kGapEntry && entry.subject == to_string(Cause::kWritesQueued)) return true;
  return is_late_waking(entry) && !is_freeze(entry, {cut.first().from, cut.end(kAllTime.to)});
}

/// A frozen host falls silent, stalls and misses frames, and the last of those tells it all.
void add_node(const NodeView& node, size_t share, std::vector<Incident::Member>& all) {
  std::vector<Incident::Member> own;
  add_members(node.summary->name, node.history, share - (share / 2), own);
  std::ranges::copy_if(own, std::back_inserter(all), [&](const Incident::Member& member) {
    const Episode& outage = *member.episode;
    return !is_outage(outage.entry) || outage.ongoing ||
           std::ranges::none_of(*node.tally.losses.episodes(), [&](const auto& loss) {
             return is_freeze(loss->entry, outage.entry.span());
           });
  });
  add_members(node.summary->name, node.tally.losses, share / 2, all);
}

/// Whether the node went on answering from `from` until the first of the others was back.
bool was_left_whole(const NodeView& node, UtcTime from, UtcTime first_back) {
  if (!node.answers()) return false;
  // One that was already silent, or was yet to start, says nothing against a cut.
  const auto& episodes = *node.history.episodes();
  return (episodes.empty() || episodes.front()->entry.from < first_back) &&
         std::ranges::none_of(episodes, [&](const auto& episode) {
           return episode->entry.kind == kSilentEpisode && episode->entry.from < first_back &&
                  span_of(*episode).to > from;
         });
}

Incident::Cut cost_of(const Incident& incident, const std::string& region,
                      const ClusterSnapshot& cluster) {
  Incident::Cut cut{region};
  const Span time = around(incident);
  for (const NodeView& node : cluster.nodes) {
    if (node.summary->region != region) continue;
    cut.restarted += std::ranges::any_of(*node.history.episodes(),
                                         [&](const auto& episode) {
                                           const Entry& entry = episode->entry;
                                           return entry.kind == kRestartedEpisode &&
                                                  entry.from > incident.first().from &&
                                                  entry.from <= time.to;
                                         })
                         ? 1
                         : 0;
  }
  for (const SiteView& site : cluster.sites) {
    const NodeView& host = cluster.nodes[site.hosts.front()];
    if (host.summary->region != region || !is_expected_to_play(host.standing)) continue;
    ++cut.sites;
    for (const auto& loss : *site.tally.losses.episodes()) {
      if (is_hosts_own(loss->entry, incident)) continue;
      cut.was_frozen = cut.was_frozen || is_late_waking(loss->entry);
      const std::uint64_t frames = lockstep::cut(run_of(loss->entry), time).frames;
      (loss->entry.kind == kGapEntry ? cut.frames_missed : cut.frames_unrecorded) += frames;
    }
  }
  return cut;
}

/// Takes out what the cut explains: all that its nodes tell, and others' moves away from them.
void leave_to(const Incident& cut, std::vector<Incident::Member>& members) {
  std::set<std::string_view> names;
  for (const Incident::Member& member : cut.members) names.insert(*member.name);
  const Span time = around(cut);
  const bool is_ongoing = cut.ongoing();
  std::erase_if(members, [&](const Incident::Member& member) {
    const Entry& entry = member.episode->entry;
    const bool outlasts_it = member.episode->ongoing && !is_ongoing;
    return entry.from >= time.from && entry.from <= time.to && !outlasts_it &&
           !is_hosts_own(entry, cut) && entry.kind != kRestartedEpisode &&
           (names.contains(*member.name) || names.contains(entry.subject));
  });
}

int weight_of(const Incident& incident) {
  int weight = 0;
  for (const auto& member : incident.members) weight = std::max(weight, member.episode->weight());
  return weight;
}

std::vector<Incident> one_by_one(std::vector<Incident::Member> members) {
  sort_by_time(members);
  std::vector<Incident> incidents;
  for (const auto& member : std::views::reverse(members)) incidents.push_back({{member}});
  return incidents;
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

UtcTime Incident::first_end(UtcTime date) const {
  for (const Member& member : members) date = std::min(date, span_of(*member.episode).to);
  return date;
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

std::vector<Incident> cuts_of(const ClusterSnapshot& cluster) {
  std::map<std::string, std::vector<const NodeView*>> regions;
  for (const NodeView& node : cluster.nodes) {
    if (!node.summary->region.empty() && node.standing != Standing::kAbsent) {
      regions[node.summary->region].push_back(&node);
    }
  }
  std::vector<Incident> cuts;
  for (const auto& [region, nodes] : regions) {
    std::vector<Incident::Member> silences;
    for (const NodeView* node : nodes) {
      for (const auto& episode : *node->history.episodes()) {
        if (episode->entry.kind != kSilentEpisode) continue;
        silences.push_back({&node->summary->name, episode.get()});
      }
    }
    sort_by_time(silences);
    for (Incident& incident : group(silences, kCutTogether)) {
      // One node's silence is its own affair, and so is that of a few among many that were dead.
      if (incident.members.size() < std::max<size_t>(2, (nodes.size() + 1) / 2)) continue;
      std::vector<UtcTime> ends;
      for (const auto& member : incident.members) ends.push_back(span_of(*member.episode).to);
      std::ranges::sort(ends);
      const auto is_whole = [&](const NodeView* node) {
        return was_left_whole(*node, incident.first().from, ends.front());
      };
      if (std::ranges::any_of(nodes, is_whole)) continue;
      // A node that does not come back with the others has a fault of its own.
      std::erase_if(incident.members, [&](const Incident::Member& member) {
        return span_of(*member.episode).to - kCutTogether > ends[(ends.size() - 1) / 2];
      });
      incident.cut = cost_of(incident, region, cluster);
      cuts.push_back(std::move(incident));
    }
  }
  std::ranges::stable_sort(cuts, {}, [](const Incident& cut) { return cut.first().from; });
  return cuts;
}

std::vector<Incident> timeline_of(const ClusterSnapshot& cluster) {
  std::vector<Incident::Member> all;
  for (const NodeView& node : cluster.nodes) {
    add_node(node, std::clamp<size_t>(kEpisodesLookedAt / cluster.nodes.size(), 2, kMostPerNode),
             all);
  }
  std::vector<Incident> incidents = cuts_of(cluster);
  for (const Incident& cut : incidents) leave_to(cut, all);
  sort_by_time(all);
  std::ranges::move(group(all, kTogether), std::back_inserter(incidents));

  const auto from = [](const Incident& incident) { return incident.first().from; };
  std::ranges::reverse(incidents);
  std::ranges::stable_sort(incidents, std::greater{}, from);
  if (incidents.size() > kMaxIncidents) {
    // The newest few stay whatever they weigh.
    std::ranges::stable_sort(incidents.begin() + kMostPerNode, incidents.end(), std::greater{},
                             weight_of);
    incidents.resize(kMaxIncidents);
  }
  std::ranges::stable_sort(incidents, std::greater{}, [&](const Incident& incident) {
    return std::pair(incident.ongoing(), from(incident));
  });
  return incidents;
}

std::vector<Incident> timeline_of(const NodeView& node) {
  std::vector<Incident::Member> all;
  add_members(node.summary->name, node.history, SIZE_MAX, all);
  add_members(node.summary->name, node.tally.losses, SIZE_MAX, all);
  return one_by_one(std::move(all));
}

std::vector<Incident> timeline_of(const SiteView& site) {
  std::vector<Incident::Member> all;
  add_members(site.name, site.tally.losses, SIZE_MAX, all);
  return one_by_one(std::move(all));
}

}  // namespace lockstep
