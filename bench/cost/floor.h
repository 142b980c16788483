#pragma once

// The least that serving a child can cost with a key for each link and the kernel's UDP. A bare
// loop seals the largest runs that one send takes, and hears 16 messages a second from each child,
// of which it answers two. It has no pacing, parity or timers, and runs flat out.

#include <future>

#include "bench/cost/card.h"
#include "core/base/time.h"

namespace lockstep::lab {

struct FloorPlan {
  Segmenter segmenter{};
  double mbps = 0;
  size_t children = 0;
  int core = 0;
  LocalTime from;
  LocalTime until;
};

/// Gives the share of a core that one child takes. It uses card number 0.
std::future<double> time_floor(const FloorPlan& plan);

}  // namespace lockstep::lab
