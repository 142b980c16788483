#pragma once

// One path that is slower one way misleads by half of the difference, and nothing on it can show
// that. Paths are uneven independently, so the mappings that fit all links best are much nearer the
// truth than any chain of links from the source.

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
    /// Three standard deviations, if paths are uneven independently of each other.
    Duration estimated_error{};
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
  /// Each node's standard deviation against the whole mesh.
  [[nodiscard]] std::vector<double> deviations(const LeastSquares& solved) const;
  Work find_guarantees(std::uint32_t root);

  LeastSquares offsets_;
  LeastSquares rates_;
};

}  // namespace lockstep
