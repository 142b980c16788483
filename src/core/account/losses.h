// An edge records the numbers that it skipped and the times in which it had nothing to play. It
// cannot know what a stall cost, since it hears nothing meanwhile. That follows here, from what the
// sources published in that time.
#pragma once

#include "core/account/owed.h"

namespace lockstep {

/// What an edge or one of its outputs did, on the Axis, and without what it was not owed.
struct Playback {
  Coverage frames;
  /// As gaps, of no frames unless the edge had yet to play. They may overlap each other and
  /// `frames`.
  Runs stalls;
  /// It heard nobody, and nobody knows whether frames were made, but the feed came back later.
  Spans unheard;
  /// Of a site: when any of its hosts played. Two sources may date one frame differently.
  Spans played_by_any;
  /// Nobody knows whether what was not played in these times was a loss.
  Spans doubtful;
  /// As in HostRecord.
  Spans holes;
};

Playback playback_of(const Boots& boots, const FeedRecord& feed, const Axis& axis, const Air& air,
                     const Entitlement& entitlement);

}  // namespace lockstep
