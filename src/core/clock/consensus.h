#pragma once

#include <optional>
#include <vector>

#include "core/clock/messages.h"

namespace lockstep {

/// This node's mapping according to one neighbour. All votes are stated at one instant.
struct Vote {
  Line mapping;
  ClockStanding standing = ClockStanding::kRough;
  Duration round_trip{};
  Duration guaranteed_error{};
  /// The path's unevenness is known, or the path is too short to hide much.
  bool sure = false;
  bool from_server = false;
};

/// The best guess, from the best-placed neighbours: locked ones first, and of those the servers.
std::optional<Line> rough_consensus(std::vector<Vote> votes);

struct Agreement {
  Line mapping;
  size_t voters = 0;
  bool includes_server = false;
  Duration guaranteed_error = kForever;
};

/// What most of the sure votes of locked neighbours say, if they agree.
std::optional<Agreement> sure_consensus(std::vector<Vote> votes);

}  // namespace lockstep
