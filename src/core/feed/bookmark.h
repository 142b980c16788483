#pragma once

#include "core/base/frame.h"

namespace lockstep {

/// Where an edge's log had got to when it stopped, so that its next run names each later frame
/// once.
struct Bookmark {
  Epoch epoch = 0;
  /// The first frame that was neither played nor logged.
  FrameNumber next = 0;
  FeedTime time{};

  bool operator==(const Bookmark&) const = default;
};

}  // namespace lockstep
