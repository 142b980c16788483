#pragma once

// Divides a line's stated rate among feeds.
//
// Feeds get what they need in the operator's order. Those of one rank are filled evenly, so one
// that claims too much takes nothing from a modest one. Half of what remains is spread by size,
// and half evenly, since a feed that needs nothing now may be asked to back another server up. The
// shares never add up to more than the line.

#include <cstddef>
#include <span>
#include <vector>

namespace lockstep {

/// What a feed may have of a line.
struct RateShare {
  /// To keep within now.
  double bps = 0;
  /// What it would be given if it needed it, which is what to admit children by.
  double ceiling_bps = 0;
};

struct Claim {
  /// Lower goes first.
  size_t rank = 0;
  double need_bps = 0;
};

/// In the order of `claims`.
std::vector<RateShare> divide(double line_bps, std::span<const Claim> claims);

}  // namespace lockstep
