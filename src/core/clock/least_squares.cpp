#include "core/clock/least_squares.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/clock/statistics.h"

namespace lockstep {
namespace {

constexpr int kMostReweightings = 8;
constexpr int kMostIterations = 100;
/// A link this many standard deviations off has half of its weight, and pulls hardest.
constexpr double kOutlier = 3;
/// Ties each node faintly to where it is, which makes the system definite.
constexpr double kDamping = 1e-6;

double dot(const std::vector<double>& left, const std::vector<double>& right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0);
}

}  // namespace

Work LeastSquares::solve(size_t nodes, double precision) {
  values.assign(nodes, 0);
  for (int pass = 0; pass < kMostReweightings; ++pass) {
    reweight();
    co_yield 3 * cost_of_pass();
    co_yield find_step(precision);
    double largest = 0;
    for (size_t node = 0; node < nodes; ++node) {
      values[node] += step_[node];
      largest = std::max(largest, std::abs(step_[node]));
    }
    if (largest <= precision) break;
  }
}

void LeastSquares::reweight() {
  diagonal_.assign(values.size(), 0);
  pull_.assign(values.size(), 0);
  for (Link& link : links) {
    const double off = residual(link);
    link.weight = 1 / (squared(link.sigma) + squared(off / kOutlier));
    diagonal_[link.from] += link.weight;
    diagonal_[link.to] += link.weight;
    pull_[link.from] += link.weight * off;
    pull_[link.to] -= link.weight * off;
  }
}

Work LeastSquares::find_step(double precision) {
  const size_t nodes = values.size();
  step_.assign(nodes, 0);
  std::vector<double> scaled(nodes);
  std::vector<double> direction(nodes);
  std::vector<double> product(nodes);
  double last_size = 1;
  for (int iteration = 0; iteration < kMostIterations; ++iteration) {
    double largest = 0;
    for (size_t node = 0; node < nodes; ++node) {
      scaled[node] = diagonal_[node] > 0 ? pull_[node] / diagonal_[node] : 0;
      largest = std::max(largest, std::abs(scaled[node]));
    }
    // A whole region that is off pulls only weakly on each of its nodes, hence the margin.
    if (largest < precision / 300) break;
    const double size = dot(pull_, scaled);
    for (size_t node = 0; node < nodes; ++node) {
      direction[node] = scaled[node] + (direction[node] * size / last_size);
    }
    last_size = size;
    multiply(direction, product);
    const double curvature = dot(direction, product);
    if (!(curvature > 0)) break;
    for (size_t node = 0; node < nodes; ++node) {
      step_[node] += direction[node] * size / curvature;
      pull_[node] -= product[node] * size / curvature;
    }
    co_yield cost_of_pass();
  }
}

void LeastSquares::multiply(const std::vector<double>& vector, std::vector<double>& product) const {
  for (size_t node = 0; node < vector.size(); ++node) {
    product[node] = kDamping * diagonal_[node] * vector[node];
  }
  for (const Link& link : links) {
    const double flow = link.weight * (vector[link.from] - vector[link.to]);
    product[link.from] += flow;
    product[link.to] -= flow;
  }
}

Duration LeastSquares::cost_of_pass() const {
  return (4ns * std::ssize(links)) + (12ns * std::ssize(values));
}

}  // namespace lockstep
