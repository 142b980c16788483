#include "core/telemetry/viewpoint.h"

#include <ranges>

namespace lockstep {
namespace {

/// Of a period that ends at `until`, when the edge may still hold the feed. That may be only for
/// the last frames of a match that ended a little earlier.
UtcTime last_let_out(const Viewpoint& here, const std::string& edge, UtcTime until,
                     Duration early) {
  const Duration lead = here.roll.rights->latency_of(here.feed) + early;
  const auto is_let_out = [&](Duration before) {
    return here.roll.allows(edge, here.feed, until - before + lead);
  };
  if (is_let_out(0s)) return until;
  const auto steps = std::views::iota(std::int64_t{0}, lead / 1ms);
  const auto first =
      std::ranges::partition_point(steps, [&](std::int64_t ms) { return !is_let_out(ms * 1ms); });
  return until - (static_cast<std::int64_t>(first - steps.begin()) * 1ms);
}

}  // namespace

LogPlace Viewpoint::place_in_log() const {
  const Position head = roll.decisions ? roll.decisions->position() : Position{};
  return {head.generation, head.index};
}

std::vector<Span> Viewpoint::periods_of(const std::string& edge, Duration early) const {
  if (!roll.rights) return {{Period{}.from, Period{}.until}};
  std::vector<Span> periods;
  for (const auto& [from, until] : roll.rights->periods(node_id(key_name(edge)), feed)) {
    // Only the right to a match lasts until its last frame has been played.
    const UtcTime to = roll.allows(edge, feed, until) ? last_let_out(*this, edge, until, early)
                                                      : until - latency - early;
    if (to < date && periods.size() == kMaxPeriods / 3) periods.erase(periods.begin());
    if (to > from && periods.size() < kMaxPeriods) periods.push_back({from, to});
  }
  return periods;
}

bool takes_part(const Rights::Host& host, const std::string& feed) {
  return host.role != Role::kRelay && std::ranges::count(host.feeds, feed) > 0;
}

}  // namespace lockstep
