#include "core/clock/mesh.h"

#include <algorithm>
#include <memory_resource>
#include <queue>
#include <unordered_map>

#include "core/clock/statistics.h"

namespace lockstep {
namespace {

// No link is believed to be better than this, which limits how hard a lie can pull.
constexpr double kLeastOffsetNoise = 200e-6;
constexpr double kLeastRateNoise = 2e-6;

// The most weight that one node has in holding another or a region, against all others together.
constexpr double kMostHoldOnNode = 0.5;
constexpr double kMostHoldOnRegion = 0.25;

constexpr double kOffsetPrecision = 30e-6;
constexpr double kRatePrecision = 0.2e-6;
/// In seconds. Anything further off is simply an outlier.
constexpr double kLargestMisfit = 120;

constexpr size_t kBatch = 256;
constexpr Duration kCostOfBatch = 20us;

}  // namespace

Work Mesh::solve(FeedTime now, std::uint32_t root) {
  co_yield state_equations(now);
  co_yield limit_influence(offsets_);
  co_yield limit_influence(rates_);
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
    if (report.fresh) nodes[from].measured = nodes[to].measured = true;
    offsets_.links.push_back(
        {from, to, misfit,
         std::sqrt(squared(kLeastOffsetNoise + (kUnevenness * report.round_trip)) +
                   squared(noise))});
    rates_.links.push_back({from, to, through.rate - own.rate,
                            report.rate_noise + (kLeastRateNoise * (1 + (age / 4)))});
    if (index % kBatch == 0) co_yield kCostOfBatch;
  }
}

// A node can fake everything that gives its links weight. So it may supply at most a third of the
// weight that holds another node in place, or a fifth of what ties a region to the rest. Outliers
// lose their weight, so the most that it can then do is move them by about their own standard
// deviation. Sources are exempt, and so is a relay towards the nodes of its region: they depend on
// those anyway.
Work Mesh::limit_influence(LeastSquares& system) const {
  // Groups are the nodes, followed by the regions.
  const size_t groups = 2 * nodes.size();
  const auto for_each_hold = [&](const Link& link, auto&& visit) {
    for (const auto& [holder, held] : {std::pair(link.from, link.to), {link.to, link.from}}) {
      const bool crosses = nodes[holder].region != nodes[held].region;
      const Role role = nodes[holder].role;
      visit(held, holder, role == Role::kSource || (role == Role::kRelay && !crosses));
      if (!crosses) continue;
      for (const std::uint32_t end : {link.from, link.to}) {
        visit(nodes.size() + nodes[end].region, holder, role == Role::kSource);
      }
    }
  };
  struct Share {
    double all = 0;
    double fresh = 0;
  };
  std::vector<double> totals(groups);
  // In an arena, since freeing so many entries one by one would hold up the feed.
  std::pmr::monotonic_buffer_resource arena;
  std::pmr::unordered_map<size_t, Share> shares(4 * links.size(), &arena);
  for (size_t index = 0; index < links.size(); ++index) {
    const double weight = 1 / squared(system.links[index].sigma);
    const double fresh = links[index].report.fresh ? weight : 0;
    for_each_hold(links[index], [&](size_t group, size_t holder, bool /*exempt*/) {
      Share& share = shares[(holder * groups) + group];
      share = {share.all + weight, share.fresh + fresh};
      // A link that crosses is counted for both of its ends.
      totals[group] += group < nodes.size() ? fresh : fresh / 2;
    });
    co_yield 1us;
  }
  for (size_t index = 0; index < links.size(); ++index) {
    double scale = 1;
    for_each_hold(links[index], [&](size_t group, size_t holder, bool exempt) {
      const Share& share = shares.at((holder * groups) + group);
      const double others = totals[group] - share.fresh;
      // With no other fresh link, what is left is rounding.
      if (exempt || others < 1e-9 * totals[group] || totals[group] == 0) return;
      const double most = group < nodes.size() ? kMostHoldOnNode : kMostHoldOnRegion;
      scale = std::min(scale, most * others / share.all);
    });
    system.links[index].sigma /= std::sqrt(scale);
    co_yield 600ns;
  }
}

std::vector<double> Mesh::deviations(const LeastSquares& solved) const {
  // A node is as sure within its region as its own links allow, and the region as a whole as sure
  // as the links that leave it. That is close to inverting the matrix, and costs one pass.
  std::vector<double> own(nodes.size());
  std::vector<double> of_region(nodes.size());
  std::vector<size_t> members(nodes.size());
  for (const Node& node : nodes) ++members[node.region];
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
    const size_t region = nodes[index].region;
    // A node that is alone in its region has the region's links, which must not count twice.
    const double shared = members[region] > 1 ? inverse(of_region[region]) : 0;
    own[index] = std::sqrt(scale * (inverse(own[index]) + shared));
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
    // An edge could claim to be a short cut between any two nodes.
    if (nodes[node].role == Role::kEdge) continue;
    for (const auto& [most, next] : hops[node]) {
      if (distance + most < best[next]) frontier.emplace(best[next] = distance + most, next);
    }
    co_yield 600ns;
  }
}

}  // namespace lockstep
