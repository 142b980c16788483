#pragma once

// One feed's shares of what its host can send and receive, in bits a second. They change as other
// feeds' needs do. A rate that is absent has no known limit.

#include <algorithm>
#include <array>
#include <optional>

#include "core/link/line.h"

namespace lockstep {

/// Shares of one line: of its stated rates, and of what it has been seen to bring.
struct LineRates {
  std::optional<double> uplink_bps;
  std::optional<double> uplink_ceiling_bps;
  std::optional<double> downlink_bps;
  std::optional<double> measured_downlink_bps;
};

struct FeedRates {
  std::optional<double> uplink_bps;
  /// What the uplink's share would grow to if it were needed. Children are admitted by this.
  std::optional<double> uplink_ceiling_bps;
  std::optional<double> downlink_bps;
  /// What a processor that is nearly full can send. Only children that do not fit are held to it.
  std::optional<double> processor_bps;
  /// The ceiling comes from the host's processor, and not from a stated rate.
  bool is_bound_by_processor = false;
  std::array<LineRates, kMaxLines> lines;
  /// The host's incoming lines have room only for feeds that come before this one.
  bool gives_way = false;
};

inline std::optional<double> tighter(std::optional<double> one, std::optional<double> other) {
  if (one && other) return std::min(*one, *other);
  return one ? one : other;
}

}  // namespace lockstep
