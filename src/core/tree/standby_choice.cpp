#include "core/tree/standby_choice.h"

#include "core/tree/choice.h"

namespace lockstep {
namespace {

constexpr Duration kWorthChanging = 60ms;

}  // namespace

bool StandbyChoice::is_eligible(LocalTime now, const Candidate& candidate,
                                const Candidate& parent) const {
  // An edge falls back on a source only when no relay is left, and then it starts cold.
  const bool is_spared =
      candidate.role == Role::kSource && !context_.is_server() && parent.role != Role::kSource;
  return &candidate != &parent && !is_spared && can_feed(now, context_, candidate) &&
         now >= candidate.distrusted_until && !context_.policy.bans(candidate.id);
}

void StandbyChoice::review(LocalTime now, Scout::Candidates& candidates, const Candidate& parent,
                           const Demand& demand, const Siblings* siblings) {
  if (standby_ != nullptr && !is_eligible(now, *standby_, parent)) standby_ = nullptr;
  if (standby_ != nullptr && siblings == nullptr) return;
  // At uneven moments, so that siblings see each other's moves before they make their own.
  if (siblings != nullptr) next_review_ = now + from_ms(context_.random.between(300, 1000));

  std::map<NodeId, Duration> costs;
  Duration best_cost = kForever;
  const Candidate* current = standby_;
  for (auto& [id, candidate] : candidates) {
    if (!is_eligible(now, candidate, parent)) continue;
    Duration cost = costs[id] = cost_as_standby(context_, candidate, parent, demand);
    cost += cost_of_crowding(candidate, siblings != nullptr ? *siblings : Siblings{});
    if (now < candidate.failed_at + 3s) cost += 1s;
    if (&candidate == current) cost -= kWorthChanging;
    if (cost < best_cost) {
      best_cost = cost;
      standby_ = &candidate;
    }
  }

  regret_ = kForever;
  if (standby_ == nullptr) return;
  for (const auto& [id, cost] : costs) {
    if (id != standby_->id) regret_ = std::min(regret_, cost - costs[standby_->id] + 1s);
  }
}

}  // namespace lockstep
