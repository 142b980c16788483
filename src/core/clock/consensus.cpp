#include "core/clock/consensus.h"

#include <algorithm>

#include "core/clock/statistics.h"

namespace lockstep {
namespace {

/// A long queue. A neighbour that claimed a longer one could let any time pass.
constexpr Duration kMostLeeway = 300ms;

Duration offset_of(const Vote& vote) { return vote.mapping.offset; }
bool is_rough(const Vote& vote) { return vote.standing == ClockStanding::kRough; }

}  // namespace

Duration guaranteed_error_of(Duration offset, const std::vector<Vote>& votes) {
  std::vector<Duration> errors;
  errors.reserve(votes.size());
  for (const Vote& vote : votes)
    errors.push_back(vote.guaranteed_error + abs(offset_of(vote) - offset));
  return median_of(std::move(errors));
}

std::optional<Line> rough_consensus(std::vector<Vote> votes) {
  if (votes.empty()) return std::nullopt;
  if (!std::ranges::all_of(votes, is_rough)) std::erase_if(votes, is_rough);
  if (std::ranges::any_of(votes, &Vote::from_server)) {
    std::erase_if(votes, [](const Vote& vote) { return !vote.from_server; });
  }
  // No vote weighs more than another, since a neighbour can fake whatever would give it weight.
  std::ranges::sort(votes, {}, offset_of);
  const Vote& lower = votes[(votes.size() - 1) / 2];
  return (lower.from_parent ? lower : votes[votes.size() / 2]).mapping;
}

bool is_possible(std::vector<Vote> votes, Duration offset) {
  std::erase_if(votes, is_rough);
  const size_t dissenters = std::erase_if(votes, [&](const Vote& vote) {
    return abs(offset_of(vote) - offset) > std::min(vote.leeway, kMostLeeway);
  });
  return votes.size() > dissenters && (votes.size() > 1 || votes.front().from_parent);
}

std::optional<Agreement> sure_consensus(std::vector<Vote> votes) {
  std::erase_if(votes, [](const Vote& vote) { return !vote.sure || is_rough(vote); });
  if (votes.empty()) return std::nullopt;
  std::ranges::sort(votes, {}, offset_of);
  const Line middle = votes[votes.size() / 2].mapping;
  const size_t dissenters =
      std::erase_if(votes, [&](const Vote& vote) { return !vote.supports(middle.offset); });
  if (dissenters >= votes.size()) return std::nullopt;

  Agreement agreement{.mapping = middle, .voters = votes.size()};
  std::vector<double> rates;
  std::vector<Duration> noises;
  for (const Vote& vote : votes) {
    agreement.mapping.offset += (offset_of(vote) - middle.offset) / std::ssize(votes);
    agreement.includes_parent = agreement.includes_parent || vote.from_parent;
    rates.push_back(vote.mapping.rate);
    noises.push_back(vote.noise);
  }
  // Of two rates the smaller, so that one neighbour cannot set the clock racing.
  if (rates.size() % 2 == 0) rates.push_back(0);
  agreement.mapping.rate = median_of(std::move(rates));
  agreement.noise = median_of(std::move(noises));
  agreement.guaranteed_error = guaranteed_error_of(agreement.mapping.offset, votes);
  return agreement;
}

Agreement agreement_on(const Bracket::Fix& fix, const std::vector<Vote>& votes) {
  return {.mapping = {votes.front().mapping.at, fix.offset, 0},
          .noise = fix.doubt / 2,
          .guaranteed_error = guaranteed_error_of(fix.offset, votes)};
}

}  // namespace lockstep
