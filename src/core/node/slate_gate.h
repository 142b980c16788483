#pragma once

// A source that is cut off misses `slate on`, and goes on signing the match. Its last second is
// still in time when it comes back. So an edge that knows of the command takes none of that. But
// the edge may itself have missed `slate off`, so it keeps those frames until they are due.
//
// The gate counts from when the edge heard, since dates can be wrong. Only an edge that was away
// itself, and so heard late, goes by the command's date too.

#include <deque>

#include "core/feed/signed_epoch.h"

namespace lockstep {

class SlateGate {
 public:
  /// At every turn. The source's beacon has not risen for `source_silent`.
  void note_command(FeedTime now, bool is_on, Duration source_silent);
  /// At every turn, even without a clock. `given` is the date of a `slate on` that is in force.
  /// Returns whether the frames that it has admitted must be judged again.
  [[nodiscard]] bool note_date(LocalTime now, bool is_in_touch, std::optional<UtcTime> given);
  /// Otherwise it keeps the frame.
  [[nodiscard]] bool admits(const FramePtr& frame, const Beacon& beacon);
  /// Those that it kept, and that may be played after all.
  [[nodiscard]] std::vector<FramePtr> take_freed(const Beacon& beacon);

 private:
  std::optional<FeedTime> on_since_;
  /// The match may be shown up to this capture time.
  FeedTime shuts_at_{};
  /// And up to this date, if the edge may have missed the command.
  std::optional<UtcTime> shuts_on_;
  bool knows_date_ = false;
  LocalTime turned_at_ = kLongAgo;
  LocalTime away_at_ = kLongAgo;
  /// The latest decisions by which a source has held the slate.
  std::optional<LogRank> held_by_;
  std::deque<FramePtr> kept_;
};

}  // namespace lockstep
