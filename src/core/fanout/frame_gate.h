#pragma once

// Decides which frames to start on a link that has little to spare.
//
// A link sends everything that can still arrive in time, oldest first. If that leaves it working at
// the deadline, each frame needs more parity than it can carry, and it spoils them all while newer
// ones wait. So a link that does not soon pull clear leaves frames out until it is. One that is too
// thin for the feed leaves out whole groups of pictures, since the rest of a spoiled group cannot
// be decoded.

#include "core/fanout/outlet.h"

namespace lockstep {

/// How one child is to be served just now.
struct Service {
  Terms terms;
  /// What the link can carry, over what its stripe of the feed takes.
  double headroom = kFullPace;
  /// How long the link takes to carry a byte.
  std::chrono::duration<double> byte_time{};
  /// It takes the feed all the time, but its orders have stopped.
  bool is_unheard = false;
  /// The symbols of later streams, which wait for all that this one sends.
  Seq waiting_behind = 0;

  /// From sending a symbol to being able to send it again.
  [[nodiscard]] Duration round() const { return terms.round_trip + terms.gathering + kReportDelay; }
};

class FrameGate {
 public:
  /// Call it for the stream's symbols in order.
  bool admits(const Stream& stream, Seq seq, const Service& service, const SendTurn& turn);

 private:
  Seq frame_start_ = 0;
  bool open_ = true;
  FeedTime keyframe_at_{};
  /// A frame that was too close to its deadline, to judge by whether the link is pulling clear.
  struct Mark {
    FeedTime at;
    Duration time_left;
  };
  std::optional<Mark> close_;
  /// When a frame last came too late to be sent at all.
  FeedTime spoiled_at_{-kForever};
};

}  // namespace lockstep
