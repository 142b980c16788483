#include "core/telemetry/cluster_view.h"

#include <algorithm>
#include <numeric>

namespace lockstep {
namespace {

constexpr Duration kOverdueAfter = kReportPeriod + 500ms;
constexpr Duration kAskEvery = 180ms;
/// After a short break a node may have no news, and then only a request makes it report soon.
constexpr Duration kAskSilentEvery = 500ms;
constexpr Duration kAskSilentFor = 15s;
/// Keeps a tick short when a whole region goes quiet; the rest are asked at the next.
constexpr size_t kMaxAsksAtOnce = 150;
/// Time for three requests, on top of the round trip.
constexpr Duration kTimeToAnswer = 500ms;
/// About how long ago a child fell quiet when its parent's word of it arrives.
constexpr Duration kAgeOfSuspicion = 500ms;
/// From any node to a source, unless something holds it up.
constexpr Duration kLongestWay = 1s;
constexpr Duration kOwnFreeze = 500ms;
/// No report of a process that has ended is this late.
constexpr Duration kLatestReport = 3s;
constexpr Duration kKeySharedFor = 10s;
/// Longer than a day's matches, so that a dead site does not drop off the wall during one.
constexpr Duration kForgetAfter = 12h;
/// A site's count does not wait longer than this for one host's entries.
constexpr Duration kLongestLag = 30s;
constexpr size_t kMaxEpisodesInAll = 200'000;
constexpr int kMaxDepth = 16;
constexpr Duration kWeek = 7 * 24h;
/// For a source that has lost the lead to find a supplier, by which it can be asked.
constexpr Duration kTimeToFollow = 1500ms;

/// Keeps an entry, which starts after 1970, from overflowing a sum.
bool is_plausible(const Entry& entry) {
  constexpr std::uint64_t kFramesInAWeek = 1000 * (kWeek / 1s);
  return entry.from <= entry.to && entry.to < UtcTime{3 * kForever} &&
         entry.to - entry.from <= 2 * kWeek && entry.frames <= kFramesInAWeek &&
         entry.holes.size() <= kMaxHoles && entry.spoiled >= 0s && entry.spoiled <= kWeek &&
         entry.severity <= Severity::kError && entry.dating.offset >= -kForever &&
         entry.dating.offset <= 2 * kForever;
}

Standing standing_by_own_word(const NodeSummary& summary) {
  if (!summary.farewell) return Standing::kAnswering;
  return summary.farewell == Farewell::kLeft ? Standing::kLeft : Standing::kStopped;
}

std::uint64_t sum_of(const auto& counts) { return std::reduce(counts.begin(), counts.end()); }

void shift(auto& counts) {
  std::ranges::rotate(counts, counts.end() - 1);
  counts.front() = 0;
}

}  // namespace

bool ClusterView::FarDays::admit(LocalTime now, UtcTime date, UtcTime time) {
  const auto day = time.time_since_epoch() / 24h;
  if (date <= UtcTime{} || std::chrono::abs(time - date) <= kWeek ||
      std::ranges::count(days_, day) > 0)
    return true;
  if (!new_days_.allow(now)) return false;
  if (days_.size() == kAtOnce) days_.erase(days_.begin());
  days_.push_back(day);
  return true;
}

void ClusterView::set_dating(Dating dating) {
  dating_ = dating;
  if (dating.timeline != steady_.timeline) steady_ = dating;
}

std::vector<NodeEntry> ClusterView::accept(LocalTime now, UtcTime date, NodeReport report) {
  const NodeId id = node_id(report.summary.name);
  const auto found = nodes_.find(id);
  if (found == nodes_.end() && (report.entries_only || nodes_.size() >= kMaxViewedNodes)) return {};
  Known& known = nodes_[id];
  if (!known.summary) known.boot = {.id = report.boot, .first_heard_at = now};
  Boot& sender = boot_of(now, date, known, report.boot);
  const bool is_newest = &sender == &known.boot && !is_stale(now, date, known, report) &&
                         (!known.summary || report.sequence > sender.sequence);
  sender.sequence = std::max(sender.sequence, report.sequence);
  if (is_newest && !report.entries_only) take_summary(now, date, known, std::move(report.summary));
  const NodeSummary& summary = *known.summary;

  std::vector<NodeEntry> fresh;
  std::uint64_t number = report.first_entry;
  for (Entry& entry : report.entries) {
    if (number++ < sender.next_entry) continue;
    if (!known.entries.allow(now)) return fresh;
    sender.next_entry = number;
    if (entry.from <= UtcTime{}) {
      entry.from = entry.to = date;
      entry.dating = dating_;
    }
    if (!is_plausible(entry) || (entry.describes_feed() && summary.role != Role::kSource) ||
        !known.far_days.admit(now, date, entry.from) ||
        !known.far_days.admit(now, date, entry.to)) {
      continue;
    }
    take_entry(date, known, sender.id, entry);
    fresh.push_back({.node = summary.name,
                     .site = summary.site(),
                     .role = summary.role,
                     .boot = sender.id,
                     .number = number - 1,
                     .entry = std::move(entry)});
  }
  if (is_newest && report.complete_until) {
    const Duration feed_now = date.time_since_epoch() - dating_.offset;
    const Duration until = std::min(report.complete_until->time_since_epoch(), feed_now);
    known.complete_until = until > 0s ? UtcTime{until + steady_.offset} : UtcTime{};
    if (summary.state == NodeState::kLive) known.history.end(kStallEpisode, date);
  }
  review_site(now, date, summary.site());
  return fresh;
}

bool ClusterView::is_stale(LocalTime now, UtcTime date, const Known& known,
                           const NodeReport& report) const {
  if (!report.made_at || report.timeline != dating_.timeline) return false;
  if (!known.suspicion && known.standing != Standing::kSilent) return false;
  const LocalTime doubted_at = known.standing == Standing::kSilent ? known.silenced_at : now;
  const Duration feed_now = date.time_since_epoch() - dating_.offset;
  return report.made_at->time_since_epoch() < feed_now - std::max(kLongestWay, now - doubted_at);
}

ClusterView::Boot& ClusterView::boot_of(LocalTime now, UtcTime date, Known& known,
                                        std::uint32_t boot) {
  if (boot == known.boot.id) return known.boot;
  if (known.earlier_boot && boot == known.earlier_boot->id) {
    if (now > known.boot.first_heard_at + kLatestReport)
      known.key_shared_until = now + kKeySharedFor;
    // The newer process has ended, and the older one never did.
    if (now < known.heard_at + kOverdueAfter) return *known.earlier_boot;
    std::swap(known.boot, *known.earlier_boot);
    return known.boot;
  }
  known.earlier_boot = std::exchange(known.boot, {.id = boot, .first_heard_at = now});
  known.complete_until = {};
  known.history.end(kStallEpisode, date);
  const bool had_left = known.standing == Standing::kLeft || known.was_excluded;
  known.was_excluded = false;
  mark(known, date, had_left ? "rejoined" : "restarted", Severity::kInfo);
  return known.boot;
}

void ClusterView::take_summary(LocalTime now, UtcTime date, Known& known, NodeSummary summary) {
  if (!known.summary || known.summary->site() != summary.site()) {
    if (known.summary) leave_site(*known.summary);
    if (summary.role == Role::kEdge) sites_[summary.site()].hosts.insert(node_id(summary.name));
  }
  known.summary = std::make_shared<const NodeSummary>(std::move(summary));
  known.heard_at = now;
  known.ask_at = now + (known.owes_entries ? kTimeToAnswer : kOverdueAfter);
  known.suspicion.reset();
  if (!is_excluded(known.standing)) {
    set_standing(date, known, standing_by_own_word(*known.summary));
  }
}

void ClusterView::set_standing(UtcTime date, Known& known, Standing standing) {
  const Standing before = std::exchange(known.standing, standing);
  if (before == standing) return;
  known.was_excluded = known.was_excluded || is_excluded(standing);
  if (is_excluded(before) != is_excluded(standing)) {
    exclusions_.push_back(
        {.kind = std::string(is_excluded(before) ? kReadmittedEntry : kExcludedEntry),
         .from = date,
         .to = date,
         .subject = known.summary->name,
         .dating = dating_});
  }
  known.history.end(kSilentEpisode, date);
  if (standing == Standing::kSilent) {
    mark(known, date, kSilentEpisode, Severity::kError);
  } else if (standing != Standing::kAnswering) {
    known.history.end(kStallEpisode, date);
    mark(known, date, standing_name(standing), Severity::kInfo);
  }
}

// What it last said is from before it was sent away, so it counts as starting until it says more.
void ClusterView::expect_again(LocalTime now, UtcTime date, Known& known) {
  NodeSummary summary = *known.summary;
  summary.state = NodeState::kStarting;
  summary.farewell.reset();
  set_standing(date, known, Standing::kAnswering);
  take_summary(now, date, known, std::move(summary));
}

void ClusterView::take_entry(UtcTime date, Known& known, std::uint32_t boot, Entry entry) {
  if (entry.describes_feed() || entry.kind == kStalledEntry || !entry.output.empty() ||
      is_excluded(known.standing))
    return;
  const auto site = sites_.find(known.summary->site());
  if (entry.counts_frames() && site != sites_.end()) {
    Entry steady = entry;
    steady.shift(entry.dating.step_to(steady_));
    site->second.tally.add(node_id(known.summary->name), boot, steady);
    if (entry.kind == kGapEntry)
      site->second.newest_gap = std::min(steady.to, date + dating_.step_to(steady_));
  }
  if (entry.kind == kPlayedEntry) return;
  if (entry.kind == kGapEntry) known.missed.front() += entry.frames;
  entry.shift(entry.dating.step_to(dating_));
  entry.from = std::min(entry.from, date);
  entry.to = std::min(entry.to, date);
  known.history.add(entry, history_limit());
}

void ClusterView::mark(Known& known, UtcTime date, std::string_view kind, Severity severity) {
  known.history.add({.kind = std::string(kind), .from = date, .to = date, .severity = severity},
                    history_limit());
}

size_t ClusterView::history_limit() const {
  return std::min<size_t>(kMaxEpisodesInAll / nodes_.size(), 2000);
}

void ClusterView::leave_site(const NodeSummary& summary) {
  const auto site = sites_.find(summary.site());
  if (site == sites_.end()) return;
  site->second.hosts.erase(node_id(summary.name));
  if (site->second.hosts.empty()) sites_.erase(site);
}

void ClusterView::review_site(LocalTime now, UtcTime date, const std::string& name) {
  const auto found = sites_.find(name);
  if (found == sites_.end()) return;
  Site& site = found->second;
  UtcTime furthest{};
  UtcTime slowest = UtcTime::max();
  bool delivers = false;
  bool is_expected = false;
  for (const NodeId id : site.hosts) {
    Known& host = nodes_.at(id);
    const NodeView view{.summary = host.summary, .standing = host.standing};
    const bool owed = std::exchange(host.owes_entries, site.hosts.size() > 1 && view.delivers() &&
                                                           host.complete_until < site.newest_gap);
    if (host.owes_entries != owed) host.ask_at = owed ? host.heard_at + kOverdueAfter : kLongAgo;
    delivers = delivers || view.delivers();
    is_expected = is_expected ||
                  (is_expected_to_play(host.standing) && host.summary->state != NodeState::kOffAir);
    furthest = std::max(furthest, host.complete_until);
    if (view.answers() && host.complete_until > UtcTime{}) {
      slowest = std::min(slowest, host.complete_until);
    }
  }
  const UtcTime until = std::clamp(slowest, furthest - kLongestLag, furthest);
  if (until != site.settled_until && site.settlings.allow(now)) {
    site.settled_until = until;
    for (Entry& gap : site.tally.settle(until, until == furthest)) {
      gap.shift(steady_.step_to(dating_));
      site.missed.front() += gap.frames;
      site.history.add(gap, history_limit());
    }
  }
  site.has_delivered = delivers || (site.has_delivered && is_expected);
  if (delivers || !site.has_delivered) {
    site.history.end(kDarkEpisode, date);
  } else {
    site.history.add({std::string(kDarkEpisode), date, date, Severity::kError}, history_limit());
  }
}

std::optional<Receipt> ClusterView::receipt(NodeId node, std::uint32_t boot) const {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return std::nullopt;
  const Known& known = found->second;
  const Boot& sender = known.boot.id == boot ? known.boot : known.earlier_boot.value_or(known.boot);
  return Receipt{.node = node, .boot = sender.id, .next_entry = sender.next_entry};
}

void ClusterView::suspect(LocalTime now, const QuietChildren& quiet) {
  std::set<std::string> servers;
  for (const NodeId child : quiet.children) {
    const auto found = nodes_.find(child);
    if (found == nodes_.end()) continue;
    Known& known = found->second;
    const std::optional<PathStatus>& parent = known.summary->parent;
    if (known.suspicion || !parent || node_id(parent->name) != quiet.parent) continue;
    known.suspicion = Suspicion{now};
    known.ask_at = now;
    if (known.summary->role != Role::kEdge) servers.insert(known.summary->name);
  }
  suspect_below(now, std::move(servers));
}

void ClusterView::suspect_former_leader(LocalTime now, NodeId source) {
  const auto found = nodes_.find(source);
  if (found == nodes_.end() || found->second.suspicion) return;
  found->second.suspicion = Suspicion{now};
  found->second.ask_at = now + kTimeToFollow;
}

// Nobody is left to speak for the children of a server that is cut off with them. Those that can
// move to another parent get the time to do so first.
void ClusterView::suspect_below(LocalTime now, std::set<std::string> parents) {
  while (!parents.empty()) {
    std::set<std::string> servers;
    for (auto& [id, known] : nodes_) {
      const std::optional<PathStatus>& parent = known.summary->parent;
      if (known.suspicion || !parent || !parents.contains(parent->name)) continue;
      known.suspicion = Suspicion{now};
      known.ask_at = std::min(known.ask_at, now + kAgeOfSuspicion);
      if (known.summary->role != Role::kEdge) servers.insert(known.summary->name);
    }
    parents = std::move(servers);
  }
}

Duration ClusterView::round_trip_from_leader(NodeId node) const {
  Duration total{};
  for (int depth = 0; depth < kMaxDepth; ++depth) {
    const auto found = nodes_.find(node);
    if (found == nodes_.end() || !found->second.summary->parent) break;
    const PathStatus& parent = *found->second.summary->parent;
    total += std::clamp<Duration>(parent.round_trip, 0s, kSilentAfter);
    node = node_id(parent.name);
  }
  return total;
}

std::optional<Duration> ClusterView::silent_for(LocalTime now, const Known& known,
                                                NodeId self) const {
  if (known.standing != Standing::kAnswering) return std::nullopt;
  if (known.suspicion && known.suspicion->first_asked_at) {
    const Duration round_trip =
        round_trip_from_leader(node_id(known.summary->name)) + round_trip_from_leader(self);
    if (now >= *known.suspicion->first_asked_at + round_trip + kTimeToAnswer) {
      return now - known.suspicion->since + kAgeOfSuspicion;
    }
  }
  if (now < known.heard_at + kSilentAfter) return std::nullopt;
  return kSilentAfter - kReportPeriod;
}

void ClusterView::age(LocalTime now) {
  aged_at_ = now;
  std::erase_if(nodes_, [&](const auto& node) {
    const bool is_forgotten = now - node.second.heard_at > kForgetAfter;
    if (is_forgotten) leave_site(*node.second.summary);
    return is_forgotten;
  });
  for (auto& [id, known] : nodes_) shift(known.missed);
  for (auto& [name, site] : sites_) shift(site.missed);
}

std::optional<Receipt> ClusterView::Known::ask(LocalTime now) {
  const bool answers = standing == Standing::kAnswering;
  if (now < ask_at || (!answers && now >= silenced_at + kAskSilentFor)) return std::nullopt;
  ask_at = now + (answers ? kAskEvery : kAskSilentEvery);
  if (suspicion && !suspicion->first_asked_at) suspicion->first_asked_at = now;
  return Receipt{node_id(summary->name), boot.id, boot.next_entry,
                 owes_entries ? Request::kEntries : Request::kReport};
}

std::vector<Receipt> ClusterView::chase(LocalTime now, UtcTime date, NodeId self,
                                        const Exclusion& exclusion) {
  if (now - aged_at_ >= 10s) age(now);
  // While this process was not running it heard nobody, which says nothing about them.
  const bool was_frozen = now > std::exchange(chased_at_, now) + kOwnFreeze;
  std::vector<Receipt> requests;
  for (auto& [id, known] : nodes_) {
    const Standing before = known.standing;
    const auto excluded = exclusion ? exclusion(now, *known.summary) : std::nullopt;
    if (excluded) {
      set_standing(date, known, *excluded);
    } else if (is_excluded(before)) {
      expect_again(now, date, known);
    } else if (was_frozen && before == Standing::kAnswering) {
      known.heard_at = now;
      known.suspicion.reset();
    } else if (const auto silence = silent_for(now, known, self)) {
      // A relay that draws nothing may have had no way left to say goodbye.
      known.silenced_at = now;
      const bool was_idle = known.summary->state == NodeState::kIdle;
      set_standing(date - *silence, known, was_idle ? Standing::kLeft : Standing::kSilent);
      review_site(now, date - *silence, known.summary->site());
    } else if (requests.size() < kMaxAsksAtOnce) {
      if (const auto request = known.ask(now)) requests.push_back(*request);
    }
    if (known.standing != before) review_site(now, date, known.summary->site());
  }
  return requests;
}

ClusterSnapshot ClusterView::snapshot(LocalTime now) const {
  ClusterSnapshot snapshot;
  std::vector<NodeId> ids;
  snapshot.nodes.reserve(nodes_.size());
  for (const auto& [id, known] : nodes_) {
    ids.push_back(id);
    snapshot.nodes.push_back(
        {known.summary, known.standing, now - known.heard_at, sum_of(known.missed),
         known.summary->key_shared || now < known.key_shared_until, known.history});
  }
  snapshot.sites.reserve(sites_.size());
  for (const auto& [name, site] : sites_) {
    SiteView& view = snapshot.sites.emplace_back(SiteView{
        name, {}, site.tally.played(), site.tally.missed(), sum_of(site.missed), site.history});
    for (const NodeId host : site.hosts) {
      view.hosts.push_back(std::ranges::lower_bound(ids, host) - ids.begin());
    }
  }
  return snapshot;
}

}  // namespace lockstep
