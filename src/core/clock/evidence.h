#pragma once

// Keeps a node from locking by a guess.
//
// A node that comes back to a slower line has to judge how the new delay divides between the two
// directions, and every such judgement is wrong in some world that sends the same packets. So a
// judgement only proposes a time. It counts once the packets leave no room for it to be far wrong,
// or once something bears it out that does not depend on that judgement.

#include "core/clock/bracket.h"
#include "core/clock/estimate.h"

namespace lockstep {

/// What is known of a node's offset from feed time without any judgement.
struct Evidence {
  /// All that the paths' least delays leave possible.
  Bracket::Fix possible;
  /// The delay has rested for longer than queues do. A longer route is most likely an even one.
  bool suggests_route = false;
  /// Both directions rest at the delays that two good clocks last measured.
  std::optional<Duration> as_last_seen;
  /// If the oscillator has run on steadily since the node was last locked.
  std::optional<Duration> by_oscillator;
  /// If this host's date and the source's are both right.
  std::optional<Duration> by_date;

  /// How far `offset` may be from the truth.
  [[nodiscard]] Duration could_hide(Duration offset) const {
    return abs(offset - possible.offset) + possible.doubt;
  }

  [[nodiscard]] bool bears_out(Duration offset) const {
    const auto agrees = [offset](std::optional<Duration> other) {
      return other && abs(*other - offset) <= kLockWithin;
    };
    return could_hide(offset) <= kUnlockBeyond || agrees(as_last_seen) || agrees(by_oscillator) ||
           agrees(by_date);
  }
};

}  // namespace lockstep
