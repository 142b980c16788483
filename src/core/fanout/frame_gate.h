#pragma once

// Decides which frames to start on a link that has little to spare.
//
// A wide link sends everything that can still arrive in time. A narrow one that did so would stay
// at the deadline, where each frame needs more parity than the link can carry, and would spoil
// them all. So it leaves frames out until it is well clear. A link that is too thin for the feed
// leaves out whole groups of pictures, since the rest of a spoiled group cannot be decoded.

#include "core/feed/messages.h"
#include "core/feed/stream.h"

namespace lockstep {

/// How one child is to be served just now.
struct Service {
  Terms terms;
  /// What the link can carry, over what its stripe of the feed takes.
  double headroom = kFullPace;

  /// From sending a symbol to being able to send it again.
  [[nodiscard]] Duration round() const { return terms.round_trip + terms.gathering + kReportDelay; }
};

class FrameGate {
 public:
  /// Call it for the stripe's symbols in order. `age` is that of a symbol that has just come.
  bool admits(Seq seq, const Stream::Slot& slot, const Service& service, FeedTime now,
              Duration age);

 private:
  Seq frame_start_ = 0;
  bool open_ = true;
  FeedTime keyframe_at_{};
};

}  // namespace lockstep
