#pragma once

#include "core/base/time.h"

namespace lockstep::lab {

/// The lab's own time, which no node can read. Zero is the start of measured time.
using TrueTime = std::chrono::time_point<struct TrueTimeline, Duration>;

inline constexpr TrueTime kNodesStart{-11s};
inline constexpr TrueTime kFeedStart{-10s};
inline constexpr TrueTime kMeasuredStart{};
inline constexpr TrueTime kEndOfTime{kForever};

constexpr TrueTime at_second(double seconds) { return TrueTime{from_seconds(seconds)}; }
constexpr double second_of(TrueTime time) { return to_seconds(time.time_since_epoch()); }

}  // namespace lockstep::lab
