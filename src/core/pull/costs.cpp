#include "core/pull/costs.h"

#include <ranges>

namespace lockstep {
namespace {

// In rising order.
constexpr Duration kEdgeTier = 10ms;
constexpr Duration kOtherRegion = 30ms;
/// Less than a busy relay's load costs, so that a popular feed still spreads over a region.
constexpr Duration kCopyAsMain = 60ms;
constexpr Duration kRelayTier = 150ms;
constexpr Duration kCopyAsBackup = 400ms;
/// A relay that the source has room for belongs there: every tier is another way to fail.
constexpr Duration kFirstTierBonus = 400ms;
constexpr Duration kCrowded = 500ms;
constexpr Duration kFlowsAlways = 800ms;
constexpr Duration kCopyForRelay = 800ms;
constexpr Duration kSharedWithTwin = 900ms;
constexpr Duration kFailsTogether = 2s;
constexpr Duration kThinPath = 2s;
constexpr Duration kCostlyLine = 4s;
/// More than a relay in common with each of the others, since a relay outlives the one above it.
constexpr Duration kOneRegion = 4500ms;
/// The source's uplink is for relays.
constexpr Duration kEdgeAtSource = 5s;
constexpr Duration kSameHost = 5s;
constexpr Duration kNoRoom = 6s;
/// A relay whose listed fellows are all starved has to find the feed elsewhere. Its edges stay.
constexpr Duration kUnlistedForRelay = 9s;
constexpr Duration kTooLate = 12s;
constexpr Duration kOperatorsWord = 15s;
constexpr Duration kStarved = 20s;
constexpr Duration kUnlistedForEdge = 40s;

/// Where time is short, each millisecond of it costs frames, and so outweighs tiers and regions.
constexpr int kWeightOfScarceTime = 40;
/// With no time even for one frame's parity, an edge would rather draw from the source.
constexpr Duration kTimeForOneFrame = 25ms;
constexpr int kWeightOfLastTime = 150;
/// A server that is this busy cannot afford the parity that far children need. They come back only
/// at a lower load, or they would come and go.
constexpr int kLoadForFarChildren = 75;
constexpr int kLoadForNewFarChildren = 50;
/// Of a dead relay's children, for any one survivor.
constexpr double kLargestShare = 0.6;
constexpr Duration kStarvedAfter = 200ms;

/// Grows gently at first, then steeply past `knee`.
Duration penalty(double value, Duration gentle, double knee, Duration steep) {
  return from_ms((value * to_ms(gentle)) + (std::max(0.0, value - knee) * to_ms(steep)));
}

Duration cost_of_lateness(const Situation& situation, const Supplier& supplier) {
  if (!is_in_time(situation, supplier)) return kTooLate;
  const Duration short_of_a_frame = kTimeForOneFrame - usual_lead(situation, supplier);
  return std::min(kWeightOfScarceTime * lack_of_slack(situation, supplier), kCostlyLine) +
         (kWeightOfLastTime * std::max<Duration>(short_of_a_frame, 0ms));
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
  // An early feed is offered the room that later ones use, and would push them out for a small
  // gain.
  if (context.shares_datagrams && supplier.role == Role::kRelay)
    cost += penalty(std::min(offer.room.load_percent / 100.0, 1.3), 0ms,
                    supplier.use == Use::kMain ? 0.95 : 0.8, 3s);
  if (supplier.region != context.region) cost += kOtherRegion;
  cost += (static_cast<int>(offer.path.size()) - 1) * (situation.is_edge ? kEdgeTier : kRelayTier);
  if (supplier.role == Role::kSource && situation.is_edge) cost += kEdgeAtSource;
  if (supplier.leads() && !situation.is_edge) cost -= kFirstTierBonus;
  if (const auto limit = situation.path_bps.find(supplier.path);
      limit != situation.path_bps.end() &&
      limit->second < kLeastToCarry * wire_bps(situation.beacon)) {
    cost += kThinPath;
  }
  cost += cost_of_lateness(situation, supplier);
  if (offer.room.turns_away || offer.gives_way) cost += kNoRoom;
  if (supplier.is_needless) cost += situation.is_edge ? kUnlistedForEdge : kUnlistedForRelay;
  if (context.policy.bans(supplier.id())) cost += kOperatorsWord;
  return cost;
}

/// A relay that draws the feed only for its takers costs the set one more copy. They share that
/// cost, so they gather at a few relays, and the rest stay idle.
Duration share_of_copy(const Situation& situation, const Supplier& supplier, Duration at_edge) {
  const int takers = supplier.offer.room.takers;
  return takers == 0 ? 0ms : (situation.is_edge ? at_edge : kCopyForRelay) / takers;
}

/// What `supplier` shares with one that is above it on the ladder.
Duration cost_of_sharing(const Supplier& supplier, const Supplier& above) {
  Duration cost{};
  if (supplier.shares_relay_with(above)) cost += kFailsTogether;
  if (supplier.id() == above.id() && supplier.path.peer_line == above.path.peer_line)
    cost += kFailsTogether;
  if (above.role == Role::kRelay && supplier.shares_host_with(above)) cost += kSameHost;
  if (above.leads() && supplier.role != Role::kSource) cost += kFailsTogether;
  return cost;
}

}  // namespace

bool is_all_in_region_of(const Ladder& ladder, const Supplier& relay) {
  const auto is_beside = [&](const Supplier* other) {
    return other->role == Role::kSource || other->shares_region_with(relay);
  };
  return relay.role == Role::kRelay && std::ranges::all_of(ladder.carriers, is_beside) &&
         std::ranges::all_of(ladder.backups, is_beside);
}

Duration cost_as_main(const TreeContext& context, const Situation& situation,
                      const Supplier& supplier) {
  Duration cost = cost_in_any_use(context, situation, supplier) +
                  share_of_copy(situation, supplier, kCopyAsMain);
  if (supplier.offer.room.spare == 0) cost += kNoRoom;
  if (supplier.defers) cost += kStarved;
  if (supplier.offer.room.serves_twin) cost += kSharedWithTwin;
  if (supplier.costly) cost += kCostlyLine;
  if (supplier.id() == context.policy.pinned_to) cost -= kOperatorsWord;
  return cost;
}

Duration cost_as_backup(const TreeContext& context, const Situation& situation,
                        const Supplier& supplier, const Ladder& ladder) {
  const Supplier& main = *ladder.carriers.front();
  Duration cost = cost_in_any_use(context, situation, supplier) + cost_of_sharing(supplier, main);
  for (const Supplier* above : ladder.backups) cost += cost_of_sharing(supplier, *above);
  if (!ladder.backups.empty() && is_all_in_region_of(ladder, supplier)) cost += kOneRegion;
  cost += share_of_copy(situation, supplier, kCopyAsBackup);
  if (supplier.costly) cost += kOtherRegion;
  // Backups take turns among this node's lines.
  const Supplier& last = ladder.backups.empty() ? main : *ladder.backups.back();
  if (supplier.path.line == last.path.line) cost += kFailsTogether + kFlowsAlways;
  if (!ladder.backups.empty()) return cost;

  if (cover_of(situation, supplier, main) == Cover::kOnRequest) {
    // A node that is short of time keeps the nearest backup, and leaves spreading to the others.
    cost += std::min<Duration>(3 * shortfall_of(situation, supplier, main), kFlowsAlways);
  } else {
    cost += supplier.costly ? kCostlyLine : 2 * kFlowsAlways;
  }
  const unsigned ahead = supplier.offer.room.claims_ahead;
  if (!has_room_as_backup(supplier)) {
    cost += 3 * kCrowded;
  } else if (ahead > 0 && ahead + 1 > kLargestShare * main.offer.room.children) {
    cost += kCrowded;
  }
  return cost;
}

Duration cost_of_cover(const TreeContext& context, const Situation& situation,
                       const Suppliers& suppliers, const Supplier& main) {
  // A far main supplier needs parity, for which a narrow line has no room.
  const double line_bps = situation.line_bps.at(main.path.line).value_or(HUGE_VAL);
  if (!situation.is_edge || line_bps < 2 * comfortable_bps(situation.beacon)) return {};
  const int most_load = main.use == Use::kMain ? kLoadForFarChildren : kLoadForNewFarChildren;
  if (main.offer.room.load_percent > most_load && !could_be_asked(situation, main, main)) {
    return 2 * kFlowsAlways;
  }
  const auto covers = [&](const Supplier& backup) {
    return backup.role == Role::kRelay && !backup.shares_relay_with(main) &&
           backup.fitness(situation.now, context) >= Fitness::kResting &&
           could_be_asked(situation, backup, main);
  };
  return std::ranges::any_of(suppliers | std::views::values, covers) ? 0ms : kFlowsAlways;
}

Duration cost_of_starving(const TreeContext& context, const Suppliers& suppliers,
                          const Supplier& supplier) {
  const auto is_starved = [&](const Supplier& one) {
    return one.starved_for(context) > kStarvedAfter;
  };
  Duration cost = is_starved(supplier) ? kStarved : 0ms;
  if (supplier.offer.room.takers == 0) return cost;
  // Relays that draw on demand often hang below one, and starve together. Those that were asked
  // longest ago would then look best, so none is better than a starved one until it shows more.
  const Frontier& own = supplier.offer.frontier;
  for (const auto& [path, other] : suppliers) {
    const Duration behind = other.offer.frontier.newest() - own.newest();
    if (other.use != Use::kCandidate && other.offer.frontier.epoch == own.epoch &&
        behind > -kReportDelay && is_starved(other))
      cost = std::max(cost, kStarved + std::clamp<Duration>(behind, 0ms, kFailsTogether));
  }
  return cost;
}

}  // namespace lockstep
