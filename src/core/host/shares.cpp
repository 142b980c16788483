#include "core/host/shares.h"

#include <numeric>

namespace lockstep {
namespace {

/// Even a feed that has given way must be able to tell its children so.
constexpr double kLeastBps = 50e3;

/// Raises each share towards `goal`, and returns what is left of `left`.
double fill(double left, std::span<const Claim> claims, std::vector<RateShare>& shares, auto goal) {
  const auto lack = [&](size_t index) {
    return std::max(0.0, goal(claims[index].need) - shares[index].bps);
  };
  std::vector<size_t> order(claims.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(
      order, {}, [&](size_t index) { return std::tuple(claims[index].rank, lack(index), index); });
  for (auto next = order.begin(); next != order.end(); ++next) {
    const auto equals = std::count_if(
        next, order.end(), [&](size_t other) { return claims[other].rank == claims[*next].rank; });
    const double given = std::min(lack(*next), left / static_cast<double>(equals));
    shares[*next].bps += given;
    left -= given;
  }
  return left;
}

}  // namespace

std::vector<RateShare> divide(double line_bps, std::span<const Claim> claims) {
  const double least = std::min(kLeastBps, line_bps / static_cast<double>(claims.size() + 1));
  std::vector<RateShare> shares(claims.size(), {.bps = least});
  double left = line_bps - (least * static_cast<double>(claims.size()));
  left = fill(left, claims, shares, [](const RateNeed& need) { return need.bare_bps; });
  left = fill(left, claims, shares, [](const RateNeed& need) { return need.comfortable_bps; });

  double given = 0;
  for (size_t index = 0; index < claims.size(); ++index) {
    given += shares[index].bps;
    shares[index].ceiling_bps = line_bps;
    for (size_t other = 0; other < claims.size(); ++other) {
      if (other == index || claims[other].rank > claims[index].rank) continue;
      shares[index].ceiling_bps -= shares[other].bps;
    }
  }
  for (RateShare& share : shares) share.bps += left * share.bps / given;
  return shares;
}

}  // namespace lockstep
