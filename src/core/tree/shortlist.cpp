#include "core/tree/shortlist.h"

#include <ranges>

namespace lockstep {
namespace {

/// A relay speaks once a second by two ways, and at least by one if it is cut off from the source.
constexpr Duration kGoneAfter = 2500ms;
constexpr Duration kWorkHoldsFor = 4s;
/// Long enough for an edge's restart, or for a new leader to hear of all edges.
constexpr Duration kSurplusLingers = 5s;
/// A site's two hosts keep to different relays.
constexpr size_t kLeastInRegion = 2;
/// An edge has a main supplier and two backups.
constexpr size_t kLeastInAll = 3;
/// Beside so many edges' copies, a relay's own costs little.
constexpr double kEdgesForEachRelay = 12;
/// Of a relay's uplink, for one feed's edges.
constexpr double kShareOfUplink = 0.125;
/// A relay this busy has no room for a dead one's edges.
constexpr int kFullPercent = 80;
/// So much more load, in feeds, is worth bearing to leave edges where they are.
constexpr double kFeedsWorthAMove = 0.5;

}  // namespace

size_t Shortlister::Heard::edges() const {
  size_t count = 0;
  for (const HomeCount& some : work.takers) count += some.edges;
  return count;
}

void Shortlister::hear(LocalTime now, NodeId relay, const std::optional<RelayState>& state) {
  Heard& heard = heard_[relay];
  heard.at = now;
  heard.knows_lists = state.has_value();
  if (!state) return;
  heard.is_draining = state->is_draining;
  heard.uplink_kbps = state->uplink_kbps;
  if (!state->work) return;
  heard.work = *state->work;
  heard.work_at = now;
}

void Shortlister::add_loads(std::span<const NodeId> list, double feed_bps,
                            RelayLoads& loads) const {
  for (const NodeId relay : list) {
    const auto heard = heard_.find(relay);
    loads[relay] +=
        feed_bps * static_cast<double>(
                       1 + std::max<size_t>(1, heard != heard_.end() ? heard->second.edges() : 0));
  }
}

Shortlister::Regions Shortlister::survey(LocalTime now, const Facts& facts,
                                         std::span<const NodeId> list) {
  for (const NodeId relay : list) {
    Heard& heard = heard_[relay];
    heard.at = std::max(heard.at, leads_since_);
  }
  std::erase_if(heard_, [now](const auto& entry) { return now > entry.second.at + kGoneAfter; });
  Regions regions;
  for (const Router::Server& server : facts.servers) {
    const auto found = heard_.find(server.id);
    if (found == heard_.end()) continue;
    Heard& heard = found->second;
    if (now > heard.work_at + kWorkHoldsFor) heard.work = {};
    for (const HomeCount& some : heard.work.takers) regions[some.home].edges += some.edges;
    Region& region = regions[region_of(server.id, server.region)];
    if (heard.is_draining || facts.policy.bans(server.id)) continue;
    (std::ranges::count(list, server.id) > 0 ? region.listed : region.unlisted)
        .push_back(server.id);
    if (!facts.region.empty() && server.region == facts.region) region.round_trip = 0ms;
    if (heard.work.round_trip)
      region.round_trip = std::min<Duration>(region.round_trip, *heard.work.round_trip);
  }
  return regions;
}

size_t Shortlister::quota_for_edges(const Region& region, double feed_bps) const {
  if (region.edges == 0) return 0;
  double room = 0;
  size_t enough = 0;
  for (const auto* relays : {&region.listed, &region.unlisted}) {
    for (const NodeId relay : *relays) {
      const std::uint32_t kbps = heard_.at(relay).uplink_kbps;
      const double bps = kbps > 0 ? kbps * 1e3 : HUGE_VAL;
      enough += room < static_cast<double>(region.edges) ? 1 : 0;
      room += std::min(kEdgesForEachRelay, kShareOfUplink * bps / std::max(feed_bps, 1.0));
    }
  }
  return std::max(kLeastInRegion, enough);
}

// A relay near the source is on the way to every edge, so it adds the least delay.
void Shortlister::add_reserves(Regions& regions) {
  size_t total = 0;
  size_t regions_used = 0;
  size_t edges = 0;
  std::vector<Region*> order;
  for (auto& [name, region] : regions) {
    edges += region.edges;
    total += region.quota;
    regions_used += region.quota > 0 ? 1 : 0;
    order.push_back(&region);
  }
  if (edges == 0) return;
  // If a lone edge's relays die, the seat that they leave at the source is enough for it.
  const bool is_lone = edges == 1;
  std::ranges::stable_sort(order, {}, [](const Region* region) {
    return std::tuple(region->quota > 0, region->listed.empty(), region->round_trip);
  });
  for (size_t round = 0; round < kLeastInAll; ++round) {
    for (Region* region : order) {
      const bool is_wanted = is_lone
                                 ? total < kLeastInRegion
                                 : total < kLeastInAll || (regions_used < 2 && region->quota == 0);
      if (!is_wanted || region->quota == region->listed.size() + region->unlisted.size()) continue;
      regions_used += region->quota++ == 0 ? 1 : 0;
      ++total;
    }
  }
}

NodeId Shortlister::best_unlisted(const Region& region, double feed_bps,
                                  const RelayLoads& loads) const {
  const auto states_uplink = [this](NodeId relay) { return heard_.at(relay).uplink_kbps > 0; };
  const bool are_all_stated = std::ranges::all_of(region.unlisted, states_uplink);
  return std::ranges::min(region.unlisted, {}, [&](NodeId relay) {
    const Heard& heard = heard_.at(relay);
    const auto load = loads.find(relay);
    const double bps = (load != loads.end() ? load->second : 0) +
                       (feed_bps * (heard.edges() > 0 ? 1 : 1 + kFeedsWorthAMove));
    return std::pair(heard.work.load_percent > kFullPercent,
                     are_all_stated ? bps / heard.uplink_kbps : bps);
  });
}

void Shortlister::review(LocalTime now, const Facts& facts, std::vector<NodeId>& list,
                         RelayLoads& loads) {
  Regions regions = survey(now, facts, list);
  // An older relay does not tell of its edges, so a list could leave out their region.
  if (!std::ranges::all_of(heard_ | std::views::values, &Heard::knows_lists)) return list.clear();
  for (auto& [name, region] : regions) {
    region.quota = std::min(quota_for_edges(region, facts.feed_bps),
                            region.listed.size() + region.unlisted.size());
  }
  add_reserves(regions);

  std::erase_if(needed_at_, [&](const auto& entry) { return !regions.contains(entry.first); });
  std::vector<NodeId> kept;
  for (auto& [name, region] : regions) {
    LocalTime& needed_at = needed_at_.try_emplace(name, now).first->second;
    if (region.listed.size() <= region.quota) needed_at = now;
    if (now > std::max(needed_at, leads_since_) + kSurplusLingers) {
      std::ranges::stable_sort(region.listed, std::greater{},
                               [this](NodeId relay) { return heard_.at(relay).edges(); });
      region.listed.resize(region.quota);
    }
    while (region.listed.size() < region.quota) {
      const NodeId relay = best_unlisted(region, facts.feed_bps, loads);
      loads[relay] += facts.feed_bps *
                      static_cast<double>(1 + std::max<size_t>(1, region.edges / region.quota));
      std::erase(region.unlisted, relay);
      region.listed.push_back(relay);
    }
    kept.insert(kept.end(), region.listed.begin(), region.listed.end());
  }
  std::ranges::sort(kept);
  list = std::move(kept);
}

}  // namespace lockstep
