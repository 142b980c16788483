#include "core/pull/costs.h"

namespace lockstep {
namespace {

// In rising order, so that each outweighs those before it.
constexpr Duration kEdgeTier = 10ms;
constexpr Duration kOtherRegion = 30ms;
constexpr Duration kRelayTier = 150ms;
/// A relay that the source has room for belongs there: every tier is another way to fail.
constexpr Duration kFirstTierBonus = 400ms;
constexpr Duration kCrowded = 500ms;
constexpr Duration kSharedWithTwin = 700ms;
constexpr Duration kFlowsAlways = 800ms;
constexpr Duration kFailsTogether = 2s;
constexpr Duration kThinPath = 2s;
constexpr Duration kCostlyLine = 4s;
/// The source's uplink is for relays.
constexpr Duration kEdgeAtSource = 5s;
constexpr Duration kNoRoom = 6s;
constexpr Duration kTooLate = 12s;
constexpr Duration kStarved = 20s;
constexpr Duration kOperatorsWord = 15s;

/// Of a dead relay's children, for any one survivor.
constexpr double kLargestShare = 0.6;
constexpr Duration kStarvedAfter = 200ms;

/// Grows gently at first, then steeply past `knee`.
Duration penalty(double value, Duration gentle, double knee, Duration steep) {
  return from_ms((value * to_ms(gentle)) + (std::max(0.0, value - knee) * to_ms(steep)));
}

Duration cost_in_any_use(const TreeContext& context, const Situation& situation,
                         const Supplier& supplier) {
  const Offer& offer = supplier.offer;
  // On a line with a limit, the feed's own packets are lost whoever sends them.
  const double loss =
      situation.line_bps.at(supplier.path.line) ? supplier.meter.loss() : supplier.loss();
  Duration cost = (Duration(offer.age) / 2) + (supplier.meter.distance() * 3 / 2) +
                  penalty(loss, 400ms, 0.2, 8s) +
                  penalty(offer.room.load_percent / 100.0, 80ms, 0.8, 200ms);
  if (supplier.region != context.region) cost += kOtherRegion;
  cost += (static_cast<int>(offer.path.size()) - 1) * (situation.is_edge ? kEdgeTier : kRelayTier);
  if (supplier.role == Role::kSource && situation.is_edge) cost += kEdgeAtSource;
  if (supplier.leads() && !situation.is_edge) cost -= kFirstTierBonus;
  if (const auto limit = situation.path_bps.find(supplier.path);
      limit != situation.path_bps.end() && limit->second < 1.15 * wire_bps(situation.beacon)) {
    cost += kThinPath;
  }
  if (!is_in_time(situation, supplier)) cost += kTooLate;
  if (context.policy.bans(supplier.id())) cost += kOperatorsWord;
  return cost;
}

/// What `supplier` shares with one that is above it on the ladder.
Duration cost_of_sharing(const Supplier& supplier, const Supplier& above) {
  Duration cost{};
  // Nothing outlives the source that leads, but the other source and its other lines.
  if (!above.leads() && supplier.runs_through(above.id())) cost += kFailsTogether;
  if (supplier.id() == above.id()) {
    if (supplier.path.peer_line == above.path.peer_line) cost += kFailsTogether;
    if (above.role == Role::kRelay) cost += kEdgeAtSource;
  }
  if (above.leads() && supplier.role != Role::kSource) cost += kFailsTogether;
  return cost;
}

}  // namespace

Duration cost_as_main(const TreeContext& context, const Situation& situation,
                      const Supplier& supplier) {
  Duration cost = cost_in_any_use(context, situation, supplier);
  if (supplier.offer.room.spare == 0) cost += kNoRoom;
  if (supplier.offer.room.serves_twin) cost += kSharedWithTwin;
  if (supplier.costly) cost += kCostlyLine;
  if (supplier.id() == context.policy.pinned_to) cost -= kOperatorsWord;
  return cost;
}

Duration cost_as_backup(const TreeContext& context, const Situation& situation,
                        const Supplier& supplier, const Ladder& ladder) {
  const Supplier& main = *ladder.carriers.front();
  Duration cost = cost_in_any_use(context, situation, supplier) +
                  cost_of_starving(context, supplier) + cost_of_sharing(supplier, main);
  for (const Supplier* above : ladder.backups) cost += cost_of_sharing(supplier, *above);
  if (supplier.costly) cost += kOtherRegion;
  // Backups take turns among this node's lines.
  const Supplier& last = ladder.backups.empty() ? main : *ladder.backups.back();
  if (supplier.path.line == last.path.line) cost += kFailsTogether + kFlowsAlways;
  if (!ladder.backups.empty()) return cost;

  if (cover_of(situation, supplier, main) != Cover::kOnRequest) {
    cost += supplier.costly ? kCostlyLine : kFlowsAlways;
  }
  // A node that is short of time keeps the nearest backup, and leaves spreading to the others.
  cost += std::min<Duration>(3 * shortfall_of(situation, supplier, main), kFailsTogether);
  const unsigned ahead = supplier.offer.room.claims_ahead;
  if (!has_room_as_backup(supplier)) {
    cost += 3 * kCrowded;
  } else if (ahead > 0 && ahead + 1 > kLargestShare * main.offer.room.children) {
    cost += kCrowded;
  }
  return cost;
}

Duration cost_of_starving(const TreeContext& context, const Supplier& supplier) {
  return supplier.starved_for(context) > kStarvedAfter ? kStarved : 0ms;
}

}  // namespace lockstep
