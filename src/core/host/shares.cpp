#include "core/host/shares.h"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace lockstep {
namespace {

/// Even a feed that has given way must be able to tell its children so.
constexpr double kLeastBps = 50e3;

}  // namespace

std::vector<RateShare> divide(double line_bps, std::span<const Claim> claims) {
  std::vector<size_t> order(claims.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t index) {
    return std::tuple(claims[index].rank, claims[index].need_bps, index);
  });

  const double least = std::min(kLeastBps, line_bps / static_cast<double>(claims.size() + 1));
  std::vector<RateShare> shares(claims.size(), {.bps = least});
  double left = line_bps - (least * static_cast<double>(claims.size()));
  for (auto first = order.begin(); first != order.end();) {
    const auto end = std::find_if(first, order.end(), [&](size_t index) {
      return claims[index].rank != claims[*first].rank;
    });
    const double even_part = least + (left / static_cast<double>(end - first));
    for (auto next = first; next != end; ++next) {
      const double more = std::min(std::max(0.0, claims[*next].need_bps - least),
                                   left / static_cast<double>(end - next));
      shares[*next].bps += more;
      left -= more;
    }
    for (; first != end; ++first)
      shares[*first].ceiling_bps = std::max(even_part, shares[*first].bps + left);
  }
  const double given = line_bps - left;
  for (RateShare& share : shares) {
    share.bps += left / 2 * ((share.bps / given) + (1 / static_cast<double>(shares.size())));
  }
  return shares;
}

}  // namespace lockstep
