#include "core/tree/choice.h"

#include "core/feed/messages.h"

namespace lockstep {
namespace {

constexpr Duration kOtherRegion = 30ms;
constexpr Duration kRelayTier = 150ms;
constexpr Duration kEdgeTier = 10ms;
/// A relay that the source has room for belongs there: every tier is another way to fail.
constexpr Duration kFirstTierBonus = 400ms;
constexpr Duration kSharedUpstream = 300ms;
constexpr Duration kCrowded = 500ms;
constexpr Duration kTooFar = 2s;
constexpr Duration kLastResort = 5s;
/// Of a dead parent's children, for any one survivor.
constexpr double kLargestShare = 0.6;

/// Grows gently at first, then steeply past `knee`.
Duration penalty(double value, Duration gentle, double knee, Duration steep) {
  return from_ms((value * to_ms(gentle)) + (std::max(0.0, value - knee) * to_ms(steep)));
}

}  // namespace

bool can_feed(LocalTime now, const TreeContext& context, const Candidate& candidate) {
  const Duration patience = candidate.use == Use::kCandidate ? 3500ms : 1s;
  return now < candidate.answered_at + patience && candidate.offer.ready && !candidate.lagging &&
         !candidate.runs_through(context.self) && !candidate.path.drops_large() &&
         (!context.is_server() || candidate.offer.path.size() < kMaxDepth);
}

bool is_in_time(const TreeContext& context, const Candidate& candidate, const Demand& demand,
                int rounds) {
  const Duration needed = candidate.offer.age + candidate.path.slow_transit() + demand.need +
                          rounds * (candidate.path.round_trip() + kReportDelay) + kReportDelay;
  return needed < context.feed.beacon()->latency;
}

Duration cost_as_parent(const TreeContext& context, const Candidate& candidate) {
  const Offer& offer = candidate.offer;
  Duration cost = (Duration(offer.age) / 2) + (candidate.path.round_trip() * 3 / 2) +
                  penalty(candidate.loss(), 400ms, 0.2, 8s) +
                  penalty(offer.load_percent / 100.0, 120ms, 0.8, 500ms);
  if (candidate.region != context.region) cost += kOtherRegion;

  const auto tier = static_cast<int>(offer.path.size()) - 1;
  cost += tier * (context.is_server() ? kRelayTier : kEdgeTier);
  if (candidate.role == Role::kSource) {
    cost += context.is_server() ? (candidate.leads() ? -kFirstTierBonus : 0ms) : kLastResort;
  }
  if (context.policy.bans(candidate.id)) cost += 2 * kLastResort;
  if (candidate.id == context.policy.pinned_to) cost -= 2 * kLastResort;
  return cost;
}

Duration cost_as_standby(const TreeContext& context, const Candidate& candidate,
                         const Candidate& parent, const Demand& demand) {
  Duration cost = cost_as_parent(context, candidate);
  // Only the other source outlives the one that leads.
  if (parent.leads() && candidate.role == Role::kSource) return cost - kTooFar;
  if (!is_in_time(context, candidate, demand, 1)) cost += kTooFar;
  if (!parent.leads() && candidate.runs_through(parent.id)) cost += kTooFar;
  const auto relays_above = std::span(parent.offer.path).subspan(parent.offer.path.empty() ? 0 : 1);
  if (std::ranges::any_of(relays_above, [&](NodeId id) { return candidate.runs_through(id); })) {
    cost += kSharedUpstream;
  }
  return cost;
}

Duration cost_of_crowding(const Candidate& candidate, const Siblings& siblings) {
  size_t ahead = 0;
  if (siblings.ahead.standby == candidate.id) {
    ahead = siblings.ahead.children;
  } else if (const auto share =
                 std::ranges::find(siblings.shares, candidate.id, &Siblings::Share::standby);
             share != siblings.shares.end()) {
    ahead = share->children;
  }
  if (ahead >= candidate.offer.spare) return 3 * kCrowded;
  const bool takes_too_many = static_cast<double>(ahead + 1) > kLargestShare * siblings.total;
  return ahead > 0 && takes_too_many && candidate.role != Role::kSource ? kCrowded : 0ms;
}

}  // namespace lockstep
