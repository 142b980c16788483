#include "core/host/line_shares.h"

#include "core/pull/plan.h"

namespace lockstep {
namespace {

double widest_gauged(LineIndex index, std::span<const RankedFeed> feeds) {
  double widest = 0;
  for (const RankedFeed& feed : feeds) {
    if (const auto one = feed.node->gauged(index)) widest = std::max(widest, one->bps);
  }
  return widest;
}

std::vector<RateShare> shares_of(std::optional<double> bps, std::span<const Claim> claims) {
  return bps ? divide(*bps, claims) : std::vector<RateShare>{};
}

}  // namespace

std::optional<double> rate_to_share(Role role, std::span<const Claim> claims,
                                    const std::function<double()>& gauge) {
  double feeds_bps = 0;
  int users = 0;
  for (const Claim& claim : claims) {
    feeds_bps += claim.need_bps / kComfortable;
    users += claim.need_bps > 0 ? 1 : 0;
  }
  // What a server gauges is more often the uplink of each feed's source.
  if (role != Role::kEdge || users < 2) return std::nullopt;
  // At an edge too, each feed's narrow place may be at its own server, and a share would hide that
  // for good. So a rate that would starve them together is not believed.
  const double bps = gauge();
  if (bps < kLeastToCarry * feeds_bps || bps > kFullPace * feeds_bps) return std::nullopt;
  return bps;
}

std::vector<LineRates> share_line(Role role, LineIndex index, const LineSettings& line,
                                  std::span<const RankedFeed> feeds) {
  std::vector<Claim> takes;
  for (const auto& [node, rank] : feeds) {
    takes.push_back({rank, node->downlink_need_on(index)});
  }
  const std::vector<RateShare> down = shares_of(line.downlink_bps, takes);
  const std::vector<RateShare> measured =
      shares_of(rate_to_share(role, takes, [&] { return widest_gauged(index, feeds); }), takes);
  std::vector<LineRates> rates(feeds.size());
  for (size_t feed = 0; feed < down.size(); ++feed) rates[feed].downlink_bps = down[feed].bps;
  for (size_t feed = 0; feed < measured.size(); ++feed)
    rates[feed].measured_downlink_bps = measured[feed].bps;
  return rates;
}

}  // namespace lockstep
