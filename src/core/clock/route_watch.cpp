#include "core/clock/route_watch.h"

#include "core/clock/statistics.h"

namespace lockstep {
namespace {

/// The least round trip of each such part of the span is compared with the others'.
constexpr int kParts = 3;
constexpr size_t kLeastInPart = 4;
constexpr size_t kMostExchanges = 512;
/// Packets that are closer together may meet the same jitter.
constexpr Duration kApart = 200ms;
/// What time stamps and a busy host add, in seconds.
constexpr double kSlack = 500e-6;

/// Whether round trips are no further from their median than from the one before.
bool is_mere_jitter(std::span<const Exchange> exchanges) {
  std::vector<double> trips;
  std::vector<double> changes;
  for (size_t before = 0; const Exchange& one : exchanges) {
    trips.push_back(one.round_trip());
    while (exchanges[before].arrived + kApart <= one.arrived) ++before;
    if (before > 0) changes.push_back(std::abs(one.round_trip() - trips[before - 1]));
  }
  const double usual = median_of(trips);
  for (double& trip : trips) trip = std::abs(trip - usual);
  return !changes.empty() && median_of(trips) <= median_of(changes) + kSlack;
}

}  // namespace

void RouteWatch::add(const Exchange& exchange) {
  exchanges_.push_back(exchange);
  // One from before the longest span stays, to show that all of it was watched.
  while (exchanges_.size() > kMostExchanges ||
         (exchanges_.size() > 1 && exchanges_[1].arrived <= exchange.arrived - kRouteAfter)) {
    exchanges_.erase(exchanges_.begin());
  }
}

std::optional<RouteWatch::Route> RouteWatch::steady_for(Duration least, const Line& line) const {
  // Few probes or much jitter take longer to show it.
  for (Duration span = least; span < kRouteAfter; span *= 2) {
    if (const auto route = steady_over(span, line)) return route;
  }
  return steady_over(kRouteAfter, line);
}

std::optional<RouteWatch::Route> RouteWatch::steady_over(Duration span, const Line& line) const {
  if (exchanges_.empty()) return std::nullopt;
  const LocalTime from = exchanges_.back().arrived - span;
  if (exchanges_.front().arrived > from) return std::nullopt;
  const auto after = [&](int parts) {
    return std::ranges::partition_point(exchanges_, [&](const Exchange& one) {
      return one.arrived <= from + (span * parts / kParts) + 1ns;
    });
  };
  const std::span<const Exchange> all(after(0), exchanges_.end());
  std::array<std::span<const Exchange>, kParts> parts;
  for (int index = 0; auto& part : parts) {
    part = {after(index), after(index + 1)};
    ++index;
    if (part.size() < kLeastInPart) return std::nullopt;
  }
  if (!is_mere_jitter(all)) return std::nullopt;
  const Delays waits = mean_waits(all, line);
  // The quickest of n packets waits an nth as long as a typical one.
  const auto floor_of = [&](std::span<const Exchange> some) {
    return least_delays(some, line).sum() - (waits.sum() / static_cast<double>(some.size()));
  };
  for (const auto& part : parts) {
    const double near = kSlack + (2 * waits.sum() / static_cast<double>(part.size()));
    if (std::abs(floor_of(part) - floor_of(parts.back())) > near) return std::nullopt;
  }
  return Route{least_delays(all, line), std::min(waits.outward, waits.back),
               std::max(waits.outward, waits.back)};
}

}  // namespace lockstep
