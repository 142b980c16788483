#include "core/fanout/watchers.h"

namespace lockstep {
namespace {

constexpr Duration kForgetAfter = 3s;
/// A node probes its main supplier and its first backup more often, and all of them in need.
constexpr Duration kHeardLately = 250ms;

/// Only an edge keeps a relay drawing the feed as its backup. Relays that woke backups of their own
/// would soon have woken all.
bool is_taker(const Watchers::Watcher& watcher) {
  return watcher.probe.use >= (watcher.role == Role::kEdge ? Use::kBackup : Use::kMain);
}

}  // namespace

Watchers::Watcher* Watchers::handle_probe(LocalTime arrived, Path path, Role role,
                                          const Probe& probe) {
  Watcher& watcher = watchers_[path];
  if (arrived < watcher.probed_at + 2ms) return nullptr;
  const bool has_changed = probe.use != watcher.probe.use || probe.main != watcher.probe.main;
  if (has_changed && is_taker(watcher)) --takers_;
  watcher.role = role;
  watcher.probe = probe;
  watcher.probed_at = arrived;
  if (has_changed) {
    watcher.since = arrived;
    rank(path.peer, watcher);
  }
  return &watcher;
}

std::optional<Probe> Watchers::recall(Path path, const ProbeAgain& again) const {
  const auto found = watchers_.find(path);
  if (found == watchers_.end()) return std::nullopt;
  Probe probe = found->second.probe;
  probe.number = again.number;
  probe.beacon = again.beacon;
  probe.spares_beacon = again.spares_beacon;
  probe.full_size = false;
  probe.heard_ago = Probe{}.heard_ago;
  return probe;
}

void Watchers::rank(NodeId id, Watcher& watcher) {
  const Probe& probe = watcher.probe;
  if (is_taker(watcher)) ++takers_;
  if (probe.use == Use::kFirstBackup) watcher.claims_ahead = claims_[probe.main]++;
  if (probe.use == Use::kMain && probe.site != SiteId::kNone)
    first_of_site_.try_emplace(probe.site, id);
}

void Watchers::forget(NodeId peer) {
  for (const Path path : possible_paths(peer)) watchers_.erase(path);
}

void Watchers::take_stock(LocalTime now) {
  erase_if(watchers_,
           [now](const auto& entry) { return now > entry.second.probed_at + kForgetAfter; });
  std::vector<std::pair<LocalTime, Path>> by_seniority;
  for (const auto& [path, watcher] : watchers_) by_seniority.emplace_back(watcher.since, path);
  std::ranges::sort(by_seniority);
  takers_ = 0;
  claims_.clear();
  first_of_site_.clear();
  for (const auto& [since, path] : by_seniority) rank(path.peer, watchers_.at(path));
}

bool Watchers::is_counted_on(LocalTime now, const FeedLinks& links) const {
  return std::ranges::any_of(watchers_, [&](const auto& entry) {
    const auto& [path, watcher] = entry;
    if (watcher.probe.use == Use::kCandidate) return false;
    if (now < watcher.probed_at + kHeardLately) return true;
    // An edge at rest leaves most probes of its first backup to another of its feeds.
    const bool may_rest = watcher.role == Role::kEdge && watcher.probe.use == Use::kFirstBackup &&
                          now < watcher.probed_at + kRestingProbeInterval + kHeardLately;
    const Peer* peer = may_rest ? links.find(path.peer) : nullptr;
    return peer != nullptr && now < peer->last_heard + kHeardLately;
  });
}

std::uint16_t Watchers::takers_with(const Watcher& watcher) const {
  return static_cast<std::uint16_t>(
      std::min<size_t>(takers_ + (is_taker(watcher) ? 0 : 1), UINT16_MAX));
}

std::vector<HomeCount> Watchers::edges_by_home(RegionId here) const {
  std::vector<HomeCount> all;
  for (const auto& [path, watcher] : watchers_) {
    if (watcher.role != Role::kEdge || watcher.probe.use != Use::kMain) continue;
    const RegionId home = watcher.probe.home == RegionId::kNone ? here : watcher.probe.home;
    if (const auto found = std::ranges::find(all, home, &HomeCount::home); found != all.end()) {
      ++found->edges;
    } else if (all.size() < RelayState::kMostHomes) {
      all.push_back({home, 1});
    }
  }
  return all;
}

void Watchers::describe_rivals(Path path, const Watcher& watcher, Room& room) const {
  if (watcher.probe.use == Use::kFirstBackup) {
    room.claims_ahead = watcher.claims_ahead;
  } else if (const auto claims = claims_.find(watcher.probe.main); claims != claims_.end()) {
    room.claims_ahead = claims->second;
  }
  const auto first = first_of_site_.find(watcher.probe.site);
  room.serves_twin = first != first_of_site_.end() && first->second != path.peer;
}

}  // namespace lockstep
