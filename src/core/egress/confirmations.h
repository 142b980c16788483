// An SRT or RIST output takes whatever it is given, even if its receiver has gone. So a frame
// counts as delivered only once a receiver is heard from after it left, while repair could still
// bring it.
#pragma once

#include <deque>
#include <optional>

#include "core/base/delivery.h"

namespace lockstep {

class Confirmations {
 public:
  /// `heard_at` is when a receiver last answered. Without it, none is there.
  void note_receiver(std::optional<LocalTime> heard_at) { heard_at_ = heard_at; }
  /// The frame has left, and is of use to a receiver for `holds_for`.
  void add(LocalTime now, const FrameLabel& frame, Duration holds_for);
  /// Moves the frames whose fate is known to `fates`, in order. Once the output `has_ended`, that
  /// is all: its last frames count if a receiver was still answering.
  void settle(LocalTime now, bool has_ended, std::vector<FrameFate>& fates);

 private:
  struct Sent {
    FrameLabel frame;
    LocalTime at;
    LocalTime lost_at;
  };

  std::optional<LocalTime> heard_at_;
  std::deque<Sent> sent_;
};

}  // namespace lockstep
