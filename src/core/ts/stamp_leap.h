#pragma once

// When a leap in a stream's time stamps may be taken for the length of a loss.

#include <algorithm>

#include "core/base/time.h"

namespace lockstep::ts {

/// After longer the feed has stopped, perhaps on purpose, and its frames are not counted as lost.
inline constexpr Duration kLongestLoss = 10s;

/// Whether a step between stamps may be that of one stream, which went unheard for `silence`.
inline bool accounts_for(Duration step, Duration silence) {
  return step < silence + std::min<Duration>(silence, 1s);
}

}  // namespace lockstep::ts
