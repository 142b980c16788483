#pragma once

// Tells the operator the least latency at which a node would get 99.9% of frames. It has to be
// known at any latency, so it is worked out and not read off the time to spare. journal/latency.md
// compares it with what the lab finds.

#include "core/pull/plan.h"

namespace lockstep {

/// What decides it for one supplier.
struct Way {
  /// How old a frame's end usually is when it gets here.
  Duration age{};
  /// The worst of any one hop. Those of several seldom meet, nor do they meet the largest frame.
  Duration jitter{};
  /// From sending a symbol to being able to send it again.
  Duration round{};
  bool loses = false;
  /// Of this node's line, and the least that a server on the way has for each child.
  double line_bps = HUGE_VAL;
  double uplink_bps = HUGE_VAL;
};

[[nodiscard]] Duration lowest_latency(const Way& way, const Beacon& beacon,
                                      double largest_frame_bytes);

/// By the best way that is left when the best relay has died, if there is another.
[[nodiscard]] Duration lowest_latency(const Situation& situation, const TreeContext& context,
                                      const Suppliers& suppliers, const Supplier& main,
                                      double largest_frame_bytes);

}  // namespace lockstep
