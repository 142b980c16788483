#include "core/tree/downlink.h"

namespace lockstep {
namespace {

/// Short of the whole, so that the others give way to the parent when the link is full.
constexpr double kFilledByOthers = 0.85;
constexpr double kLeastShare = 0.125;

}  // namespace

void Downlink::share(LocalTime now, Scout::Candidates& candidates, const Candidate* parent) {
  if (!context_.downlink_bps) return;
  const double whole = *context_.downlink_bps;
  const LinkCounters& counters = context_.links.counters();
  const std::uint64_t bytes = counters.bytes_received + (counters.packets_received * kIpUdpBytes);
  received_.add(now, static_cast<double>(bytes - std::exchange(bytes_counted_, bytes)));

  double feed = 0;
  for (const auto& [id, server] : candidates) feed += server.arrivals.rate().bps(now);
  // Offers and clock probes. A flood from outside must not talk the feed's share down to nothing.
  const double besides = std::clamp(received_.bps(now) - feed, 0.0, std::min(whole / 4, 500e3));
  for (auto& [id, server] : candidates) {
    const double others = feed - server.arrivals.rate().bps(now);
    const double share = &server == parent ? whole : (kFilledByOthers * whole) - others;
    server.downlink_bps = std::max(share - besides, kLeastShare * whole);
  }
}

bool Downlink::has_room_for(const Candidate& server) const {
  return !context_.downlink_bps || server.downlink_bps > kLeastShare * *context_.downlink_bps;
}

}  // namespace lockstep
