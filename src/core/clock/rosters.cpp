#include "core/clock/rosters.h"

#include <algorithm>

#include "core/clock/peer_choice.h"

namespace lockstep {
namespace {

constexpr size_t kPeersOfEachKind = 4;
constexpr size_t kMostCandidates = 256;
/// Nearly all edges may be in the chooser's own region.
constexpr size_t kLongestWalk = 8 * kMostCandidates;

std::uint64_t place_of(NodeId id) { return mix(static_cast<std::uint64_t>(id)); }

}  // namespace

void Rosters::add(const Sender& edge, const std::string& region) {
  const std::uint32_t index = regions_.try_emplace(region, regions_.size()).first->second;
  by_region_.resize(regions_.size());
  all_.push_back({place_of(edge.id), index, {edge.id, edge.address}});
}

void Rosters::sort() {
  std::ranges::sort(all_, {}, &Edge::place);
  for (const Edge& edge : all_) by_region_[edge.region].push_back(edge);
}

Roster Rosters::best_of(const Ring& ring, const Sender& chooser,
                        std::optional<std::uint32_t> but_for_region) {
  // A stretch beside the chooser's own place would make the mesh a long chain, which bends.
  auto next = std::ranges::lower_bound(ring, mix(place_of(chooser.id)), {}, &Edge::place);
  std::vector<std::pair<std::uint64_t, const Contact*>> ranked;
  size_t candidates = 0;
  for (size_t left = std::min(ring.size(), kLongestWalk); left > 0 && candidates < kMostCandidates;
       --left, ++next) {
    if (next == ring.end()) next = ring.begin();
    if (next->region == but_for_region) continue;
    ++candidates;
    const std::uint64_t place = rank(chooser.id, next->contact.id);
    // Of two edges only one may choose the other, so that no choice is wasted.
    if (chooser.role != Role::kEdge || place < rank(next->contact.id, chooser.id))
      ranked.emplace_back(place, &next->contact);
  }
  const auto end =
      ranked.begin() + std::min<std::ptrdiff_t>(2 * kPeersOfEachKind, std::ssize(ranked));
  std::ranges::partial_sort(ranked, end);
  Roster best;
  for (const auto& [place, contact] : std::span(ranked.begin(), end)) best.push_back(*contact);
  return best;
}

Roster Rosters::of(const Sender& chooser, const std::string& region) const {
  if (chooser.role == Role::kRelay) return {};
  const auto own = regions_.find(region);
  const auto index = own != regions_.end() ? std::optional(own->second) : std::nullopt;
  Roster near = index ? best_of(by_region_[*index], chooser, std::nullopt) : Roster{};
  // A source is tied to the mesh best by short paths that the feed does not load.
  if (chooser.role == Role::kSource && near.size() == 2 * kPeersOfEachKind) return near;
  near.resize(std::min(near.size(), kPeersOfEachKind));
  Roster far = best_of(all_, chooser, index);
  far.resize(std::min(far.size(), kPeersOfEachKind));
  near.insert(near.end(), far.begin(), far.end());
  return near;
}

}  // namespace lockstep
