#pragma once

// When a leap in a stream's time stamps may be taken for the length of a loss.

#include <algorithm>

#include "core/base/time.h"

namespace lockstep::ts {

/// After longer the feed may have stopped on purpose, and time alone counts no frames as lost.
inline constexpr Duration kLongestLoss = 10s;

/// A longer step counts only if the stream has shown a loss, and its stamps have kept time while it
/// went `unheard`.
inline bool may_be_loss(Duration step, Duration unheard) {
  return step <= kLongestLoss || std::chrono::abs(step - unheard) < 1s;
}

/// Whether a step between stamps may be that of one stream, which went unheard for `silence`.
inline bool accounts_for(Duration step, Duration silence) {
  return step < silence + std::min<Duration>(silence, 1s);
}

}  // namespace lockstep::ts
