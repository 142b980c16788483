#pragma once

// What real lines add to a random world: queues, other people's traffic, dropouts, second lines.
//
// Some design must be able to keep every promise through them. So the delays that they add are
// drawn from one budget, which is what the latency leaves after the longest path, its jitter and a
// keyframe; and no line is thinner than the feeds that it has to carry.

#include <string>
#include <vector>

#include "core/base/random.h"

namespace lockstep::lab {

struct PlannedHost {
  std::string name;
  bool is_edge = false;
  bool has_two_lines = false;
  /// It may be killed, and would then have to find the time afresh.
  bool restarts = false;
  /// What its line must carry.
  double mbps = 0;
};

/// [[fault]] tables for a run of `seconds`.
std::string draw_line_troubles(const std::vector<PlannedHost>& hosts, double seconds,
                               double budget_ms, Random random);

}  // namespace lockstep::lab
