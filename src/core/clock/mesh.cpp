#include "core/clock/mesh.h"

#include <algorithm>
#include <queue>

#include "core/clock/statistics.h"

namespace lockstep {
namespace {

/// The standard deviation that unevenness gives to an offset, as a share of the round trip.
constexpr double kUnevenness = 0.03;
// No link is believed to be better than this, which limits how hard a lie can pull.
constexpr double kLeastOffsetNoise = 200e-6;
constexpr double kLeastRateNoise = 2e-6;

constexpr double kOffsetPrecision = 30e-6;
constexpr double kRatePrecision = 0.2e-6;
/// In seconds. Anything further off is simply an outlier.
constexpr double kLargestMisfit = 120;

constexpr size_t kBatch = 256;
constexpr Duration kCostOfBatch = 20us;

}  // namespace

Work Mesh::solve(FeedTime now, std::uint32_t root) {
  co_yield find_least_round_trips();
  co_yield state_equations(now);
  co_yield offsets_.solve(nodes.size(), kOffsetPrecision);
  co_yield rates_.solve(nodes.size(), kRatePrecision);

  const std::vector<double> offset_deviations = deviations(offsets_);
  co_yield 15ns * std::ssize(links);
  const std::vector<double> rate_deviations = deviations(rates_);
  for (size_t index = 0; index < nodes.size(); ++index) {
    Node& node = nodes[index];
    node.mapping.offset += from_seconds(offsets_.values[index]);
    node.mapping.rate += rates_.values[index];
    node.estimated_error = from_seconds(3 * offset_deviations[index]);
    node.rate_noise = rate_deviations[index];
  }
  co_yield 20ns * std::ssize(links);
  co_yield find_guarantees(root);
}

Work Mesh::state_equations(FeedTime now) {
  for (Node& node : nodes) node.mapping = node.mapping.moved_to(node.mapping.local_time(now));
  offsets_.links.clear();
  rates_.links.clear();
  offsets_.links.reserve(links.size());
  rates_.links.reserve(links.size());
  for (size_t index = 0; index < links.size(); ++index) {
    const auto& [from, to, reported_at, report] = links[index];
    const Line& own = nodes[from].mapping;
    const Line through =
        Line{reported_at, report.offset, report.rate}.moved_to(own.at).then(nodes[to].mapping);
    const double misfit =
        std::clamp(to_seconds(through.offset - own.offset), -kLargestMisfit, kLargestMisfit);
    const double age = std::abs(to_seconds(own.at - reported_at));
    const double noise = report.offset_noise + (age * (report.rate_noise + kLeastRateNoise));
    const double round_trip =
        std::max(report.first_round_trip, least_round_trips_[regions_of(links[index])]);
    offsets_.links.push_back(
        {from, to, misfit,
         std::sqrt(squared(kLeastOffsetNoise + (kUnevenness * round_trip)) + squared(noise))});
    rates_.links.push_back({from, to, through.rate - own.rate,
                            report.rate_noise + (kLeastRateNoise * (1 + (age / 4)))});
    if (index % kBatch == 0) co_yield kCostOfBatch;
  }
}

Work Mesh::find_least_round_trips() {
  std::map<Regions, std::vector<float>> between;
  for (size_t index = 0; index < links.size(); ++index) {
    const Regions regions = regions_of(links[index]);
    if (regions.first != regions.second) {
      between[regions].push_back(links[index].report.first_round_trip);
    }
    if (index % kBatch == 0) co_yield kCostOfBatch;
  }
  least_round_trips_.clear();
  for (const auto& [regions, round_trips] : between) {
    least_round_trips_[regions] = 0.75F * median_of(round_trips);
    co_yield 20ns * std::ssize(round_trips);
  }
}

std::vector<double> Mesh::deviations(const LeastSquares& solved) const {
  // A node is as sure within its region as its own links allow, and the region as a whole as sure
  // as the links that leave it. That is close to inverting the matrix, and costs one pass.
  std::vector<double> own(nodes.size());
  std::vector<double> of_region(nodes.size());
  double misfit = 0;
  for (const LeastSquares::Link& link : solved.links) {
    own[link.from] += link.weight;
    own[link.to] += link.weight;
    if (nodes[link.from].region != nodes[link.to].region) {
      of_region[nodes[link.from].region] += link.weight;
      of_region[nodes[link.to].region] += link.weight;
    }
    misfit += link.weight * squared(solved.residual(link));
  }
  // Loops show how uneven the paths really are. The weights' own guess counts as a few more.
  constexpr double kGuesses = 8;
  const double loops = std::max(0.0, static_cast<double>(std::ssize(links) - std::ssize(nodes)));
  const double scale = (misfit + kGuesses) / (loops + kGuesses);
  const auto inverse = [](double weight) { return weight > 0 ? 1 / weight : 0; };
  for (size_t index = 0; index < nodes.size(); ++index) {
    own[index] = std::sqrt(scale * (inverse(own[index]) + inverse(of_region[nodes[index].region])));
  }
  return own;
}

Work Mesh::find_guarantees(std::uint32_t root) {
  // Two linked nodes differ by at most the link's own bound plus its residual.
  using Hop = std::pair<double, std::uint32_t>;
  std::vector<std::vector<Hop>> hops(nodes.size());
  for (size_t index = 0; index < links.size(); ++index) {
    const Link& link = links[index];
    const double most = link.report.bound + std::abs(offsets_.residual(offsets_.links[index]));
    hops[link.from].emplace_back(most, link.to);
    hops[link.to].emplace_back(most, link.from);
    if (index % kBatch == 0) co_yield kCostOfBatch;
  }
  std::vector<double> best(nodes.size(), INFINITY);
  std::priority_queue<Hop, std::vector<Hop>, std::greater<>> frontier;
  frontier.emplace(best[root] = 0, root);
  while (!frontier.empty()) {
    const auto [distance, node] = frontier.top();
    frontier.pop();
    if (distance > best[node]) continue;
    nodes[node].guaranteed_error = from_seconds(distance);
    for (const auto& [most, next] : hops[node]) {
      if (distance + most < best[next]) frontier.emplace(best[next] = distance + most, next);
    }
    co_yield 600ns;
  }
}

}  // namespace lockstep
