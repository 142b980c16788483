#pragma once

// One path that is slower one way misleads by half of the difference, and nothing on it can show
// that. Paths are uneven independently, so the mappings that fit all links best are much nearer the
// truth than any chain of links from the source.

#include <functional>
#include <vector>

#include "core/clock/least_squares.h"
#include "core/clock/messages.h"

namespace lockstep {

/// Makes the mappings of a graph of nodes agree with all of the links between them at once.
class Mesh {
 public:
  struct Node {
    /// A first guess, and then the answer.
    Line mapping;
    std::uint32_t region = 0;
    Role role = Role::kEdge;
    // Set by solve().
    /// As in Measurement, if paths are uneven independently of each other.
    Duration error{};
    Duration unevenness{};
    /// If all edges are in one region, the part of that which moves them all alike.
    Duration shared_error{};
    /// Its paths within its region and those that leave it give different times.
    bool paths_disagree = false;
    /// Against the root. kForever if no links lead there.
    Duration guaranteed_error = kForever;
    double rate_noise = 0;
    /// It has a fresh link.
    bool measured = false;
  };
  struct Link {
    std::uint32_t from = 0;
    std::uint32_t to = 0;
    /// On the oscillator of `from`.
    LocalTime reported_at{};
    LinkReport report;
  };

  std::vector<Node> nodes;
  std::vector<Link> links;

  /// Leaves each mapping stated at about the instant `now`.
  Work solve(FeedTime now, std::uint32_t root);

 private:
  Work state_equations(FeedTime now);
  Work limit_influence(LeastSquares& system) const;
  /// Each node's variance against the whole mesh, if each link has the one that `variance` gives.
  [[nodiscard]] std::vector<double> variances(const LeastSquares& solved,
                                              const std::function<double(size_t)>& variance,
                                              std::optional<std::uint32_t> fixed_region) const;
  Work split_disagreements();
  Work find_guarantees(std::uint32_t root);

  LeastSquares offsets_;
  LeastSquares rates_;
  /// The standard deviation of each link's offset, which grows with the age of its report.
  std::vector<double> noises_;
};

}  // namespace lockstep
