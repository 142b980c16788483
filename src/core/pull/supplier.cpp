#include "core/pull/supplier.h"

#include <ranges>

namespace lockstep {
namespace {

/// Even in a burst, so many probes in a row are seldom lost.
constexpr unsigned kProbesForSilence = 8;
constexpr double kBusyBps = 200e3;
/// A probe's interval at each of a few idle relays in a row.
constexpr Duration kLongestCaptureLag = 500ms;
/// Two servers whose round trips from here differ by this are at least so far apart.
constexpr Duration kWidthOfRegion = 60ms;

}  // namespace

Fitness Supplier::fitness(LocalTime now, const TreeContext& context) const {
  if (answered_at == kLongAgo || meter.has_missed(now, kProbesForSilence)) return Fitness::kSilent;
  const bool is_too_deep = context.is_server() && offer.path.size() >= kMaxDepth;
  if (!offer.ready || offer.draining || runs_through(context.self) || meter.drops_large() ||
      is_too_deep) {
    return Fitness::kUnfit;
  }
  if (distrust.holds(now)) return Fitness::kDistrusted;
  return rest.holds(now) ? Fitness::kResting : Fitness::kFit;
}

bool Supplier::shares_region_with(const Supplier& other) const {
  if (!region.empty() && !other.region.empty()) return region == other.region;
  return abs(meter.distance() - other.meter.distance()) < kWidthOfRegion;
}

bool Supplier::shares_relay_with(const Supplier& other) const {
  // A path begins at the source that leads, or at a standby that signs spares and may be a relay on
  // the other path.
  const auto has_relay_on = [](const Supplier& one, const Supplier& another) {
    return std::ranges::any_of(one.offer.path | std::views::drop(1),
                               [&](NodeId relay) { return another.runs_through(relay); });
  };
  return has_relay_on(*this, other) || has_relay_on(other, *this);
}

Duration Supplier::starved_for(const TreeContext& context) const {
  if (!offer.sent || offer.frontier.epoch != context.feed.frontier().epoch) return kMaxLatency;
  const Duration lag = std::min<Duration>(offer.capture_lag, kLongestCaptureLag);
  return std::clamp<Duration>(*offer.sent - offer.frontier.newest() - offer.age - lag, 0ms,
                              kMaxLatency);
}

double Supplier::loss() const {
  return use == Use::kMain ? std::max(arrivals.steady_loss(), meter.loss() / 2) : meter.loss();
}

Duration Supplier::transit(LocalTime now) const {
  // Of a thousand packets, some meet far more jitter than any of a dozen probes.
  const Duration spread = meter.slow_transit() - meter.fast_transit();
  const Duration by_probes =
      meter.slow_transit() + std::clamp<Duration>((3 * spread) - 10ms, 0ms, 100ms);
  // Beyond a round trip and a long queue, it is a clock or a stamp that is wrong.
  const Duration by_packets = std::min(arrivals.longest_transit(now).value_or(0ms),
                                       meter.slow_transit() + meter.round_trip() + 300ms);
  return arrivals.rate().bps(now) > kBusyBps ? std::max(by_packets, meter.slow_transit())
                                             : std::max(by_packets, by_probes);
}

}  // namespace lockstep
