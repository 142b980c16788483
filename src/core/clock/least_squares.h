#pragma once

// Finds a value for each node of a graph from noisy differences along its links, giving little
// weight to differences that the rest contradict.
//
// Differences fix the values only up to a constant for each connected part; it is chosen to keep
// them small.

#include <cstdint>
#include <vector>

#include "core/clock/work.h"

namespace lockstep {

class LeastSquares {
 public:
  /// value[from] - value[to] should be `difference`.
  struct Link {
    std::uint32_t from = 0;
    std::uint32_t to = 0;
    double difference = 0;
    double sigma = 1;
    /// Set by solve().
    double weight = 0;
  };

  std::vector<Link> links;
  std::vector<double> values;

  /// Starts from zeros, and stops when a reweighting moves no value by more than `precision`.
  Work solve(size_t nodes, double precision);

  [[nodiscard]] double residual(const Link& link) const {
    return link.difference - (values[link.from] - values[link.to]);
  }

 private:
  void reweight();
  /// Conjugate gradients on the weighted Laplacian, preconditioned by its diagonal.
  Work find_step(double precision);
  void multiply(const std::vector<double>& vector, std::vector<double>& product) const;
  [[nodiscard]] Duration cost_of_pass() const;

  std::vector<double> diagonal_;
  /// The pull of its links on each node.
  std::vector<double> pull_;
  std::vector<double> step_;
};

}  // namespace lockstep
