#include "core/clock/mesh.h"

#include <algorithm>
#include <array>
#include <map>
#include <memory_resource>
#include <queue>
#include <unordered_map>

#include "core/clock/statistics.h"

namespace lockstep {
namespace {

// No link is believed to be better than this, which limits how hard a lie can pull.
constexpr double kLeastOffsetNoise = 1e-3;
constexpr double kLeastRateNoise = 2e-6;

// The most weight that one node has in holding another or a region, against all others together.
constexpr double kMostHoldOnNode = 0.5;
constexpr double kMostHoldOnRegion = 0.25;

/// What all of a node's links may be wrong by together, since they have one line and one
/// oscillator.
constexpr double kSharedError = 500e-6;
/// Near and far paths that differ by less may be merely uneven.
constexpr double kLeastDisagreement = 8e-3;
/// Far paths go to several regions, and a few of them may all err alike.
constexpr size_t kLeastNear = 3;
constexpr size_t kLeastFar = 7;

constexpr double kOffsetPrecision = 30e-6;
constexpr double kRatePrecision = 0.2e-6;
/// In seconds. Anything further off is simply an outlier.
constexpr double kLargestMisfit = 120;

constexpr size_t kBatch = 256;
constexpr Duration kCostOfBatch = 20us;

std::optional<std::uint32_t> region_of_all_edges(const std::vector<Mesh::Node>& nodes) {
  std::optional<std::uint32_t> region;
  for (const Mesh::Node& node : nodes) {
    if (node.role != Role::kEdge) continue;
    if (std::exchange(region, node.region).value_or(node.region) != node.region)
      return std::nullopt;
  }
  return region;
}

}  // namespace

Work Mesh::solve(FeedTime now, std::uint32_t root) {
  co_yield state_equations(now);
  co_yield limit_influence(offsets_);
  co_yield limit_influence(rates_);
  // Only now, or a link that is known to be poor would hold a good one down to its own weight.
  for (size_t index = 0; index < links.size(); ++index) {
    double& sigma = offsets_.links[index].sigma;
    sigma = std::hypot(sigma + (links[index].report.hidden_ms / 1e3), noises_[index]);
  }
  co_yield offsets_.solve(nodes.size(), kOffsetPrecision);
  co_yield rates_.solve(nodes.size(), kRatePrecision);

  const auto by_weight = [this](const LeastSquares& solved,
                                std::optional<std::uint32_t> fixed_region = {}) {
    // Loops show how uneven the paths really are. The weights' own guess counts as a few more.
    constexpr double kGuesses = 8;
    double misfit = kGuesses;
    for (const auto& link : solved.links) misfit += link.weight * squared(solved.residual(link));
    const auto loops = std::max<std::ptrdiff_t>(0, std::ssize(links) - std::ssize(nodes));
    const double scale = misfit / (static_cast<double>(loops) + kGuesses);
    return variances(
        solved, [&](size_t link) { return scale / solved.links[link].weight; }, fixed_region);
  };
  // Another region's poor links must keep that region waiting, and not the source's own.
  const auto measurable = variances(
      offsets_, [this](size_t link) { return squared(noises_[link]); }, nodes[root].region);
  co_yield 15ns * std::ssize(links);
  const std::vector<double> whole = by_weight(offsets_);
  co_yield 20ns * std::ssize(links);
  const std::vector<double> of_rates = by_weight(rates_);
  const std::optional<std::uint32_t> home = region_of_all_edges(nodes);
  const std::vector<double> at_home = home ? by_weight(offsets_, home) : whole;
  for (size_t index = 0; index < nodes.size(); ++index) {
    Node& node = nodes[index];
    node.shared_error = from_seconds(3 * std::sqrt(std::max(0.0, whole[index] - at_home[index])));
    node.error = from_seconds(kSharedError + (3 * std::sqrt(measurable[index])));
    node.unevenness = from_seconds(3 * std::sqrt(std::max(0.0, whole[index] - measurable[index])));
    node.rate_noise = std::sqrt(of_rates[index]);
  }
  co_yield 20ns * std::ssize(links);
  co_yield split_disagreements();
  for (size_t index = 0; index < nodes.size(); ++index) {
    nodes[index].mapping.offset += from_seconds(offsets_.values[index]);
    nodes[index].mapping.rate += rates_.values[index];
  }
  co_yield find_guarantees(root);
}

Work Mesh::state_equations(FeedTime now) {
  for (Node& node : nodes) node.mapping = node.mapping.moved_to(node.mapping.local_time(now));
  offsets_.links.clear();
  rates_.links.clear();
  noises_.clear();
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
    noises_.push_back(report.offset_noise + (age * (report.rate_noise + kLeastRateNoise)));
    if (report.fresh) nodes[from].measured = nodes[to].measured = true;
    offsets_.links.push_back(
        {from, to, misfit, std::max(kLeastOffsetNoise, kUnevenness * report.round_trip)});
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

// A node is as sure within its region as its own links allow, and the region as a whole as sure as
// the links that leave it. That is close to inverting the matrix, and costs one pass.
std::vector<double> Mesh::variances(const LeastSquares& solved,
                                    const std::function<double(size_t)>& variance,
                                    std::optional<std::uint32_t> fixed_region) const {
  struct Mean {
    double weights = 0;
    double squares = 0;

    [[nodiscard]] double variance() const { return weights > 0 ? squares / squared(weights) : 0; }
  };
  std::vector<Mean> own(nodes.size());
  std::vector<Mean> of_region(nodes.size());
  std::vector<size_t> members(nodes.size());
  for (const Node& node : nodes) ++members[node.region];
  for (size_t index = 0; index < links.size(); ++index) {
    const LeastSquares::Link& link = solved.links[index];
    const double square = squared(link.weight) * variance(index);
    const auto add_to = [&](Mean& mean) {
      mean = {mean.weights + link.weight, mean.squares + square};
    };
    for (const std::uint32_t end : {link.from, link.to}) {
      add_to(own[end]);
      if (nodes[link.from].region != nodes[link.to].region) add_to(of_region[nodes[end].region]);
    }
  }
  std::vector<double> result(nodes.size());
  for (size_t index = 0; index < nodes.size(); ++index) {
    const size_t region = nodes[index].region;
    // A node that is alone in its region has the region's links, which must not count twice.
    result[index] =
        own[index].variance() +
        (members[region] > 1 && region != fixed_region ? of_region[region].variance() : 0);
  }
  return result;
}

// A node's paths within its region may share one uneven route, and so may those that leave it. If
// each kind agrees on a time of its own, nothing shows which is right. The middle halves the harm.
Work Mesh::split_disagreements() {
  // All links count alike here, so poor ones are left out. They may agree by sharing one queue.
  const auto has_say = [this](size_t index) {
    return links[index].report.fresh && noises_[index] < kLeastDisagreement;
  };
  // What most paths between two regions are off by is those regions' matter, and no one node's.
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::vector<double>> between;
  for (size_t index = 0; index < links.size(); ++index) {
    if (!has_say(index)) continue;
    const auto [from, to] =
        std::pair(nodes[links[index].from].region, nodes[links[index].to].region);
    between[{from, to}].push_back(offsets_.residual(offsets_.links[index]));
    between[{to, from}].push_back(-between[{from, to}].back());
    if (index % kBatch == 0) co_yield kCostOfBatch;
  }
  for (auto& [regions, residuals] : between) residuals = {median_of(residuals)};
  std::vector<std::array<std::vector<double>, 2>> pulls(nodes.size());
  for (size_t index = 0; index < links.size(); ++index) {
    const auto& [from, to, reported_at, report] = links[index];
    if (!has_say(index)) continue;
    const size_t kind = nodes[from].region == nodes[to].region ? 0 : 1;
    const double shared = between.at({nodes[from].region, nodes[to].region}).front();
    pulls[from].at(kind).push_back(offsets_.residual(offsets_.links[index]) - shared);
    pulls[to].at(kind).push_back(-pulls[from].at(kind).back());
    if (index % kBatch == 0) co_yield kCostOfBatch;
  }
  for (size_t index = 0; index < nodes.size(); ++index) {
    auto& [near, far] = pulls[index];
    if (near.size() < kLeastNear || far.size() < kLeastFar) continue;
    std::ranges::sort(near);
    std::ranges::sort(far);
    // A quarter of each kind may stray, or be lies.
    const auto low = [](const auto& kind) { return kind[kind.size() / 4]; };
    const auto high = [](const auto& kind) { return kind[kind.size() - 1 - (kind.size() / 4)]; };
    const double apart = std::max(low(near) - high(far), low(far) - high(near));
    co_yield 500ns;
    if (apart < kLeastDisagreement) continue;
    // By degrees, so that a node on the border does not leap to and fro.
    const double share = std::min(1.0, (apart / kLeastDisagreement) - 1);
    const double move = share * (median_of(near) + median_of(far)) / 2;
    offsets_.values[index] += move;
    nodes[index].unevenness +=
        from_seconds(std::max(std::abs(median_of(near) - move), std::abs(median_of(far) - move)));
    nodes[index].paths_disagree = true;
  }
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
