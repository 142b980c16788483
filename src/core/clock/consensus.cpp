#include "core/clock/consensus.h"

#include <algorithm>

#include "core/clock/statistics.h"

namespace lockstep {
namespace {

constexpr Duration kCloseEnough = 2ms;

Duration offset_of(const Vote& vote) { return vote.mapping.offset; }
bool is_rough(const Vote& vote) { return vote.standing == ClockStanding::kRough; }
double weight_of(const Vote& vote) { return 1 / (5 + to_ms(vote.round_trip)); }

}  // namespace

std::optional<Line> rough_consensus(std::vector<Vote> votes) {
  if (!std::ranges::all_of(votes, is_rough)) std::erase_if(votes, is_rough);
  if (std::ranges::any_of(votes, &Vote::from_server)) {
    std::erase_if(votes, [](const Vote& vote) { return !vote.from_server; });
  }
  std::ranges::sort(votes, {}, offset_of);
  double half = 0;
  for (const Vote& vote : votes) half += weight_of(vote) / 2;
  for (const Vote& vote : votes) {
    half -= weight_of(vote);
    if (half <= 0) return vote.mapping;
  }
  return std::nullopt;
}

std::optional<Agreement> sure_consensus(std::vector<Vote> votes) {
  std::erase_if(votes, [](const Vote& vote) { return !vote.sure || is_rough(vote); });
  if (votes.empty()) return std::nullopt;
  std::ranges::sort(votes, {}, offset_of);
  const Line middle = votes[votes.size() / 2].mapping;
  const size_t dissenters = std::erase_if(
      votes, [&](const Vote& vote) { return abs(offset_of(vote) - middle.offset) > kCloseEnough; });
  if (dissenters >= votes.size()) return std::nullopt;

  Agreement agreement{.mapping = middle, .voters = votes.size()};
  std::vector<double> rates;
  for (const Vote& vote : votes) {
    agreement.mapping.offset += (offset_of(vote) - middle.offset) / std::ssize(votes);
    agreement.guaranteed_error =
        std::min(agreement.guaranteed_error, vote.guaranteed_error + (2 * kCloseEnough));
    agreement.includes_server = agreement.includes_server || vote.from_server;
    rates.push_back(vote.mapping.rate);
  }
  agreement.mapping.rate = median_of(std::move(rates));
  return agreement;
}

}  // namespace lockstep
