#pragma once

#include <string>
#include <tuple>

#include "core/base/time.h"

namespace lockstep {

/// A host that does not know a turn's numbers gives its twin so long to tell them.
inline constexpr Duration kWaitForTwin = 1s;

/// A feed's turn on a site's channel, which is the set of its outputs that change feed. It begins
/// with the feed's first keyframe that is captured at or after `at`, and ends when the next begins.
struct Turn {
  /// After so long without a frame, a decoder has to start afresh anyway.
  static constexpr Duration kLongPause = 30s;

  UtcTime at{};
  std::string feed;
  /// No frame that is captured from then on belongs to it.
  UtcTime until = UtcTime::max();
  /// Its right was taken away at `until`. An edge lets go of such a feed as soon as it hears of
  /// that, so twins may have stopped on different frames.
  bool is_withdrawn = false;

  /// A turn stays the same one when its end is moved.
  [[nodiscard]] bool is(const Turn& other) const { return at == other.at && feed == other.feed; }
  /// Of a turn that was stored, and the one that is on. An earlier release began a new turn at a
  /// kick-off even if the feed stayed the same.
  [[nodiscard]] bool is_part_of(const Turn& on) const { return at >= on.at && feed == on.feed; }
  /// Whether the channel's numbers need not, or cannot, run on into `next`.
  [[nodiscard]] bool breaks_off_before(const Turn& next) const {
    return is_withdrawn ? until <= next.at : until < next.at - kLongPause;
  }
  bool operator==(const Turn&) const = default;
  /// The log has its end elsewhere.
  static auto fields(auto& self) { return std::tie(self.at, self.feed); }
};

}  // namespace lockstep
