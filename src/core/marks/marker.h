#pragma once

// Decides, at the source, where every edge cuts the feed into HLS segments and parts.
//
// The cuts follow from the stream's own time stamps and the last frame's marks. So a standby with
// the same encoder makes the very cuts that the leader would have made: viewers do not see it take
// over, and if both lead for a while they agree. A source that cannot carry on from the last frame
// moves to sequence numbers that the last leader, which may be alive, will not reach.

#include <optional>

#include "core/marks/marks.h"
#include "core/ts/packet.h"

namespace lockstep {

class Marker {
 public:
  /// For each frame that the source signs, in order, with all its other fields set. Sets its marks,
  /// and clears its opening unless a viewer may start there.
  void mark(Frame& frame);

  /// A new epoch goes on from `newest`, of this source or another. If the next frame does not
  /// follow it directly, only its marks matter.
  void resume(const Frame& newest);

 private:
  /// What the next frame's step is measured from.
  struct LastFrame {
    Epoch epoch = 0;
    FrameNumber number = 0;
    FeedTime capture{};
    FrameTraits traits;
    std::optional<ts::Ticks> pcr;
  };

  void remember(const Frame& frame);
  [[nodiscard]] bool can_carry_on_with(const Frame& frame) const;
  [[nodiscard]] StreamTime step_to(const Frame& frame) const;
  void take_fresh_numbers(Epoch epoch);
  void carry_on(const Frame& frame);
  void extend_segment(const Frame& frame, StreamTime step);
  void break_off();
  void choose_target();
  void end_segment(bool at_discontinuity);
  void open_segment(const Frame& frame);
  [[nodiscard]] StreamTime longest_segment() const;

  Marks marks_;
  std::optional<LastFrame> last_;
  StreamTime last_step_{};
  Milliseconds segment_date_{};
};

}  // namespace lockstep
