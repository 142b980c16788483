#pragma once

// One feed's shares of what its host can receive, in bits a second. They change as other
// feeds' needs do. A rate that is absent has no known limit.

#include <algorithm>
#include <array>
#include <optional>

#include "core/link/line.h"

namespace lockstep {

/// Shares of one line: of its stated rates, and of what it has been seen to bring.
struct LineRates {
  std::optional<double> downlink_bps;
  std::optional<double> measured_downlink_bps;
};

struct FeedRates {
  std::optional<double> downlink_bps;
  std::array<LineRates, kMaxLines> lines;
  /// The host's incoming lines have room only for feeds that come before this one.
  bool gives_way = false;
};

inline std::optional<double> tighter(std::optional<double> one, std::optional<double> other) {
  if (one && other) return std::min(*one, *other);
  return one ? one : other;
}

}  // namespace lockstep
