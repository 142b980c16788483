#pragma once

#include <algorithm>
#include <map>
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
    // Set by solve().
    /// Three standard deviations, if paths are uneven independently of each other.
    Duration estimated_error{};
    /// Against the root. kForever if no links lead there.
    Duration guaranteed_error = kForever;
    double rate_noise = 0;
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
  using Regions = std::pair<std::uint32_t, std::uint32_t>;

  [[nodiscard]] Regions regions_of(const Link& link) const {
    return std::minmax(nodes[link.from].region, nodes[link.to].region);
  }
  Work find_least_round_trips();
  Work state_equations(FeedTime now);
  /// Each node's standard deviation against the whole mesh.
  [[nodiscard]] std::vector<double> deviations(const LeastSquares& solved) const;
  Work find_guarantees(std::uint32_t root);

  /// No link between two regions is believed to be shorter. A node can fake a short round trip, and
  /// would then outweigh all of the honest links.
  std::map<Regions, float> least_round_trips_;
  LeastSquares offsets_;
  LeastSquares rates_;
};

}  // namespace lockstep
