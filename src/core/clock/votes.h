#pragma once

// What a node's neighbours say of its clock. This is what it goes by while it has no solution from
// the source: in its first seconds, after a restart, and while the source is down.

#include <vector>

#include "core/clock/estimate.h"

namespace lockstep {

/// This node's mapping according to one neighbour. All votes are stated at one instant.
struct Vote {
  Measurement measured;
  bool from_server = false;
  /// The neighbour is a source or this node's supplier, whose vote is enough by itself.
  bool from_parent = false;
  /// The neighbour's own clock is good enough to lock.
  bool peer_is_sure = false;
};

/// The middle of the surest votes, with an error that covers most of those. There must be some.
Measurement count_votes(std::vector<Vote> votes);

}  // namespace lockstep
