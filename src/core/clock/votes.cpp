#include "core/clock/votes.h"

#include <algorithm>

#include "core/clock/statistics.h"

namespace lockstep {

// No vote weighs more than another, since a neighbour can fake whatever would give it weight.
Measurement count_votes(std::vector<Vote> votes) {
  const auto error_of = [](const Vote& vote) { return vote.measured.error; };
  std::ranges::sort(votes, {}, error_of);
  const auto sure = std::ranges::upper_bound(votes, kLockWithin, {}, error_of) - votes.begin();
  const bool is_enough = sure > 1 || (sure == 1 && votes.front().from_parent);
  votes.resize(is_enough ? sure : std::min<size_t>(votes.size(), 3));

  std::ranges::sort(votes, {}, [](const Vote& vote) { return vote.measured.mapping.offset; });
  const Vote& lower = votes[(votes.size() - 1) / 2];
  const Vote& upper = votes[votes.size() / 2];
  const Duration apart = upper.measured.mapping.offset - lower.measured.mapping.offset;
  const auto rank = [](const Vote& vote) { return std::pair(vote.from_parent, vote.from_server); };
  Measurement result = (rank(lower) > rank(upper) ? lower : upper).measured;
  if (apart <= kLockWithin) result.mapping.offset = lower.measured.mapping.offset + (apart / 2);

  const auto median = [&](auto of) {
    std::vector<decltype(of(result))> values(votes.size());
    std::ranges::transform(votes, values.begin(), of, &Vote::measured);
    return median_of(std::move(values));
  };
  const auto off = [&](const Measurement& one) {
    return abs(one.mapping.offset - result.mapping.offset);
  };
  result.error = median([&](const Measurement& one) { return one.error + off(one); });
  result.guaranteed_error =
      median([&](const Measurement& one) { return one.guaranteed_error + off(one); });
  result.unevenness =
      from_seconds(to_seconds(median([](const Measurement& one) { return one.unevenness; })) /
                   std::sqrt(votes.size()));
  result.mapping.rate = median([](const Measurement& one) { return one.mapping.rate; });
  result.drift = median([&](const Measurement& one) {
    return one.drift + std::abs(one.mapping.rate - result.mapping.rate);
  });
  if (votes.size() == 1 && !upper.from_parent) result.error += 2 * kLockWithin;
  return result;
}

}  // namespace lockstep
