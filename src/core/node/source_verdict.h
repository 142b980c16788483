#pragma once

// What both a source's troubles and its status conclude, so that they cannot disagree.

#include <algorithm>
#include <span>

#include "core/ts/leg_status.h"

namespace lockstep {

/// The trouble of a node whose calls for a feed go unanswered.
inline constexpr std::string_view kNobodyAnswers = "no relay or source answers";

/// A slate is input to the feed, but it is not the encoder's. Nor is a file that loops in its
/// place.
inline bool has_encoders_pictures(std::span<const LegStatus> legs) {
  return std::ranges::any_of(legs, [](const LegStatus& leg) {
    return leg.receiving && !leg.lacks_pictures && !leg.plays_slate;
  });
}

}  // namespace lockstep
