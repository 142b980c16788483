#include "core/pull/lowest_latency.h"

namespace lockstep {
namespace {

/// To gather a small group and send its parity, less the time by which a frame may be late.
constexpr Duration kParityTime = 12ms;
// In times the largest frame lately seen, which is not the largest of a thousand: what a narrow
// place has to carry before all are through. Parity takes what room there is, up to the most.
constexpr double kLeastBacklog = 1.5;
constexpr double kMostBacklog = 2.4;
/// On a line of fewer feeds than this, parity for a burst does not fit, and losses are asked for.
constexpr double kFeedsForParity = 2.2;
constexpr double kLossless = 0.002;
/// The same for an uplink that several children share.
constexpr double kBacklogOnUplink = 1.7;
/// Where time is short each edge draws three flows, and the fastest relays get more than their part
/// of them, though none gets every edge.
constexpr double kFlowsForEachEdge = 4;
constexpr double kMostOfEdges = 0.75;
/// A server counts its room in children of so many feeds.
constexpr double kFeedsForEachPlace = 1.22;

/// `flows` is how many children a relay would have at that latency.
Way way_by(const Situation& situation, const Supplier& supplier, double flows) {
  const Offer& offer = supplier.offer;
  const Duration usual_transit = supplier.meter.usual_transit();
  const double places = std::max(1, offer.room.spare + offer.room.children);
  return {.age = offer.usual_age + usual_transit,
          .jitter = std::max<Duration>(offer.age - offer.usual_age,
                                       supplier.transit(situation.now) - usual_transit),
          .round = supplier.round_trip(situation.now) + kReportDelay,
          .loses = supplier.loss() > kLossless,
          .line_bps = situation.capacity_of(supplier.path).value_or(HUGE_VAL),
          .uplink_bps = std::min(
              offer.narrowest_kbps * 1e3,
              kFeedsForEachPlace * wire_bps(situation.beacon.full_bps()) * places / flows)};
}

}  // namespace

Duration lowest_latency(const Way& way, const Beacon& beacon, double largest_frame_bytes) {
  const auto time_for = [&](double frames, double bps) {
    return from_seconds(8 * frames * largest_frame_bytes / std::max(bps, wire_bps(beacon)));
  };
  const double feeds = std::max(way.line_bps / wire_bps(beacon), 1.0);
  // The earlier losses are repaired while the frame is still leaving, the more so on a wider line.
  const Duration by_asking = std::max(time_for(kLeastBacklog, way.line_bps),
                                      way.round + time_for(kLeastBacklog / feeds, way.line_bps));
  const Duration by_parity =
      time_for(std::clamp(0.9 * feeds, kLeastBacklog, kMostBacklog), way.line_bps);
  const Duration on_line =
      way.loses && feeds < kFeedsForParity ? by_asking : std::min(by_asking, by_parity);
  // A frame passes all narrow places at once, and its symbols do not wait for its end.
  const Duration on_uplinks = time_for(kBacklogOnUplink, way.uplink_bps) - beacon.age;
  return way.age + kParityTime + std::max(way.jitter + on_line, on_uplinks);
}

Duration lowest_latency(const Situation& situation, const TreeContext& context,
                        const Suppliers& suppliers, const Supplier& main,
                        double largest_frame_bytes) {
  std::map<NodeId, int> children;
  for (const auto& [path, supplier] : suppliers) {
    if (supplier.role == Role::kRelay &&
        supplier.fitness(situation.now, context) >= Fitness::kResting) {
      children[path.peer] = supplier.offer.room.children;
    }
  }
  double edges = 1;
  for (const auto& [id, count] : children) edges += count;
  const double flows =
      edges * std::min(kMostOfEdges,
                       kFlowsForEachEdge / std::max(1.0, static_cast<double>(children.size())));
  const auto lowest_by = [&](const Supplier& supplier) {
    return lowest_latency(way_by(situation, supplier, flows), situation.beacon,
                          largest_frame_bytes);
  };
  std::map<NodeId, Duration> by_server{{main.id(), lowest_by(main)}};
  for (const auto& [path, supplier] : suppliers) {
    // Seats at the source go to whoever comes first, so it counts only if it has room for all.
    const bool counts =
        supplier.leads() ? supplier.offer.room.spare >= edges : children.contains(path.peer);
    if (main.role != Role::kRelay || !counts ||
        supplier.fitness(situation.now, context) < Fitness::kResting) {
      continue;
    }
    Duration& lowest = by_server.try_emplace(path.peer, kForever).first->second;
    lowest = std::min(lowest, lowest_by(supplier));
  }
  std::vector<Duration> all;
  for (const auto& [id, lowest] : by_server) all.push_back(lowest);
  std::ranges::sort(all);
  return all[std::min<size_t>(1, all.size() - 1)];
}

}  // namespace lockstep
