#include "lab/check/record.h"

#include <algorithm>

namespace lockstep::lab {

void Breaches::add(Breach breach) {
  // Audits go node by node, so an earlier one of its kind is near the end.
  for (auto old = list.rbegin(); old != list.rend() && old->node == breach.node; ++old) {
    if (old->kind != breach.kind) continue;
    old->count += breach.count;
    return;
  }
  list.push_back(std::move(breach));
}

TrueTime last_up_to(const std::vector<TrueTime>& times, TrueTime now) {
  const auto after = std::ranges::upper_bound(times, now);
  return after == times.begin() ? TrueTime{-kForever} : after[-1];
}

std::optional<Duration> Record::middle_delay(size_t slot) const {
  std::vector<Duration> delays;
  for (const NodeRecord& node : nodes) {
    if (node.has(slot)) delays.push_back(node.outputs[slot].delay());
  }
  if (delays.empty()) return std::nullopt;
  const auto middle = delays.begin() + ((std::ssize(delays) - 1) / 2);
  std::ranges::nth_element(delays, middle);
  return *middle;
}

size_t Record::slot_due_from(TrueTime time) const {
  const auto sent = [](const Slot& slot) { return slot.any().time; };
  return std::ranges::lower_bound(slots, time - latency(), {}, sent) - slots.begin();
}

std::optional<Record::Place> Record::find(const Places& places, std::uint64_t hash,
                                          TrueTime time) const {
  // Rounds are longer than twice this, and than twice any input's lag.
  constexpr Duration kMostEarly = 1s;
  if (const auto copy = remuxed.find(hash); copy != remuxed.end()) hash = copy->second;
  // The last round that was due by then, or else the first.
  const auto rank = [&](const Place& place) {
    const bool is_due = deadline(place.slot) < time + kMostEarly;
    return std::pair(is_due, is_due ? place.slot : ~place.slot);
  };
  std::optional<Place> best;
  for (auto [entry, end] = places.equal_range(hash); entry != end; ++entry) {
    if (!best || rank(entry->second) > rank(*best)) best = entry->second;
  }
  return best;
}

bool Record::leads(NodeIndex source, TrueTime now) const {
  const TrueTime since = last_up_to(nodes[source].leads, now);
  return since > last_up_to(nodes[source].yields, now) &&
         !suffered(source, {FaultKind::kKill, FaultKind::kDrain}, since, now);
}

bool Record::suffered(NodeIndex node, std::initializer_list<FaultKind> kinds, TrueTime begin,
                      TrueTime end) const {
  return std::ranges::any_of(faults, [&](const Fault& fault) {
    return fault.nodes[node] && fault.begin <= end && fault.end >= begin &&
           std::ranges::find(kinds, fault.kind) != kinds.end();
  });
}

}  // namespace lockstep::lab
