#pragma once

#include <string>
#include <tuple>

#include "core/base/time.h"

namespace lockstep {

/// A feed's turn on a site's channel, which is the set of its outputs that change feed. It begins
/// with the feed's first keyframe that is captured at or after `at`, and ends when the next begins.
struct Turn {
  UtcTime at{};
  std::string feed;
  /// No frame that is captured from then on belongs to it.
  UtcTime until = UtcTime::max();

  /// A turn stays the same one when its end is moved.
  [[nodiscard]] bool is(const Turn& other) const { return at == other.at && feed == other.feed; }
  bool operator==(const Turn&) const = default;
  /// Only a match has an end, and the log has that elsewhere.
  static auto fields(auto& self) { return std::tie(self.at, self.feed); }
};

}  // namespace lockstep
