#pragma once

// A source that is cut off misses `slate on`, and goes on signing the match. Its last second is
// still in time when it comes back. So an edge that knows of the command takes none of that.

#include "core/feed/signed_epoch.h"
#include "core/marks/marks.h"

namespace lockstep {

class SlateGate {
 public:
  void note_command(FeedTime now, bool is_on) {
    on_since_ = is_on ? std::optional(std::min(on_since_.value_or(now), now)) : std::nullopt;
    was_held_ &= is_on;
  }

  [[nodiscard]] bool bars(const Frame& frame, const Beacon& beacon) {
    if (!on_since_ || beacon.slate == SlateState::kNoClip) return false;
    const FeedTime since = *on_since_;
    was_held_ |= beacon.slate == SlateState::kHeld;
    // What follows a held slate is by a `slate off` that this edge has yet to hear of.
    const bool follows_slate = was_held_ && beacon.slate_until < frame.capture;
    return frame.capture > since + kTimeToHear && !follows_slate && !is_slate(frame);
  }

 private:
  /// A source that is in touch hears of a command within this of an edge.
  static constexpr Duration kTimeToHear = 1s;

  std::optional<FeedTime> on_since_;
  bool was_held_ = false;
};

}  // namespace lockstep
