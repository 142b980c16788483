// Playout knows a gap by its frame numbers, and often learns those only when the gap is over. Some
// frames never get a number, as when the source itself is frozen. What an edge always knows is how
// long it has shown nothing. So a gap runs from the end of one played frame to the capture of the
// next, whatever the numbers say, and time that the numbers do not fill is counted at the feed's
// frame rate. Numbers that turn up later replace that count; they are not added to it.
#pragma once

#include <optional>
#include <vector>

#include "core/base/delivery.h"
#include "core/telemetry/entry.h"

namespace lockstep {

/// Gives an edge's gaps their times, and finds those that have no numbers.
class GapTimer {
 public:
  /// Playout has logged these frames as missed. Their times are not set.
  void note_missed(Entry gap) { undated_.push_back(std::move(gap)); }
  /// Playout has nothing to play. Without a cause, the feed is off air.
  void note_stall(LocalTime now, std::optional<std::string> cause);

  /// The gaps that `frame` ends. It was played between `not_before` and `now`.
  std::vector<Entry> end_with(LocalTime not_before, LocalTime now, const FrameLabel& frame);
  /// The pieces of a gap that goes on. `due` is the capture time that should be playing; it counts
  /// only until a frame has been played, since a date can jump.
  std::vector<Entry> advance(LocalTime now, UtcTime due);

 private:
  struct Played {
    FrameLabel frame;
    LocalTime not_before;
    LocalTime not_after;
  };
  struct Stall {
    /// None while off air.
    std::optional<std::string> cause;
    LocalTime since;
  };

  /// Takes what was counted by time off the undated gaps, and returns how long the rest lasts.
  Duration match_numbers();
  void fill_by_time(UtcTime until, std::vector<Entry>& pieces);
  void fill(UtcTime until, Duration numbered, std::vector<Entry>& pieces);
  [[nodiscard]] Duration frame_time() const;

  std::optional<Played> last_;
  /// The capture time up to which all is accounted for, on the date of the last frame played.
  UtcTime reached_{};
  std::vector<Entry> undated_;
  std::optional<Stall> stall_;
  std::optional<Stall> next_stall_;
  /// Frames of this gap that were counted by time, and that no number has yet replaced.
  std::uint64_t counted_ = 0;

  Duration sampled_time_{};
  std::int64_t sampled_frames_ = 0;
};

}  // namespace lockstep
