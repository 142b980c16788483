#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "core/base/time.h"

namespace lockstep::lab {

/// A time in which one of the machine's processors ran nothing.
struct HostStall {
  UtcTime from;
  UtcTime to;

  auto operator<=>(const HostStall&) const = default;
};

struct MissedFrames {
  /// The machine itself stood still as these were due.
  std::uint64_t excused = 0;
  /// The log lines of all other gaps.
  std::vector<std::string> unexcused;
};

/// Sorts the gaps in an edge's JSON log. One is excused only if the edge or one output woke too
/// late, and `stalls` hold 7 ms of the 12 around the deadline of each of its frames.
MissedFrames judge_gaps(std::string_view log, Duration frame_span, std::vector<HostStall> stalls);

}  // namespace lockstep::lab
