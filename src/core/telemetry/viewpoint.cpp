#include "core/telemetry/viewpoint.h"

namespace lockstep {

LogPlace Viewpoint::place_in_log() const {
  const Position head = roll.decisions ? roll.decisions->position() : Position{};
  return {head.generation, head.index};
}

std::vector<Span> Viewpoint::periods_of(const std::string& edge, Duration early) const {
  if (!roll.rights) return {{Period{}.from, Period{}.until}};
  std::vector<Span> periods;
  for (const auto& [from, until] : roll.rights->periods(node_id(key_name(edge)), feed)) {
    // Only the right to a match lasts until its last frame has been played.
    const UtcTime to = roll.allows(edge, feed, until) ? until : until - latency - early;
    if (to < date && periods.size() == kMaxPeriods / 3) periods.erase(periods.begin());
    if (to > from && periods.size() < kMaxPeriods) periods.push_back({from, to});
  }
  return periods;
}

bool takes_part(const Rights::Host& host, const std::string& feed) {
  return host.role != Role::kRelay && std::ranges::count(host.feeds, feed) > 0;
}

}  // namespace lockstep
