#include "core/host/line_shares.h"

#include "core/host/shares.h"
#include "core/pull/plan.h"

namespace lockstep {
namespace {

/// What the line has been seen to carry, if several feeds use it and could fill it.
std::optional<double> measured_bps(LineIndex index, std::span<const RankedFeed> feeds,
                                   std::span<const Claim> claims) {
  double feeds_bps = 0;
  int users = 0;
  for (const Claim& claim : claims) {
    feeds_bps += claim.need_bps / kComfortable;
    users += claim.need_bps > 0 ? 1 : 0;
  }
  if (users < 2) return std::nullopt;
  std::optional<LineCapacity::Limit> widest;
  for (const RankedFeed& feed : feeds) {
    const std::optional<LineCapacity::Limit> one = feed.node->gauged(index);
    if (!one) continue;
    if (!widest) widest = one;
    if (widest->only_path != one->only_path) widest->only_path.reset();
    widest->bps = std::max(widest->bps, one->bps);
  }
  if (!widest || widest->bps > kFullPace * feeds_bps) return std::nullopt;
  // The narrow place may be at that one server's end, and another server may do better.
  if (widest->only_path && widest->bps < kLeastToCarry * feeds_bps) return std::nullopt;
  return widest->bps;
}

std::vector<RateShare> shares_of(std::optional<double> bps, std::span<const Claim> claims) {
  return bps ? divide(*bps, claims) : std::vector<RateShare>{};
}

}  // namespace

std::vector<LineRates> share_line(LineIndex index, const LineSettings& line,
                                  std::span<const RankedFeed> feeds) {
  std::vector<Claim> sends;
  std::vector<Claim> takes;
  for (const auto& [node, rank] : feeds) {
    sends.push_back({rank, node->uplink_need_on(index)});
    takes.push_back({rank, node->downlink_need_on(index)});
  }
  const std::vector<RateShare> up = shares_of(line.uplink_bps, sends);
  const std::vector<RateShare> down = shares_of(line.downlink_bps, takes);
  const std::vector<RateShare> measured = shares_of(measured_bps(index, feeds, takes), takes);
  std::vector<LineRates> rates(feeds.size());
  for (size_t feed = 0; feed < up.size(); ++feed) {
    rates[feed].uplink_bps = up[feed].bps;
    rates[feed].uplink_ceiling_bps = up[feed].ceiling_bps;
  }
  for (size_t feed = 0; feed < down.size(); ++feed) rates[feed].downlink_bps = down[feed].bps;
  for (size_t feed = 0; feed < measured.size(); ++feed)
    rates[feed].measured_downlink_bps = measured[feed].bps;
  return rates;
}

}  // namespace lockstep
