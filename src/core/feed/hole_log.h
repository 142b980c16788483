#pragma once

// Logs the holes in what an edge plays that no gap accounts for. A source numbers only the pictures
// that it knows to be lost. Raw UDP can lose some and leave no mark, and an encoder may have run on
// unheard before it restarted. Nothing tells those from pictures that were never made, so a hole is
// no missed frame.

#include "core/base/event.h"
#include "core/base/frame.h"
#include "core/ts/picture_pace.h"

namespace lockstep {

class HoleLog {
 public:
  explicit HoleLog(EventSink& events) : events_(events) {}

  /// Takes each frame as it is released. `follows_gap`: one has been logged since the last.
  void add(const Frame& frame, bool follows_gap);

 private:
  /// Without `pictures`, their number is unknown.
  void report(const Frame& frame, std::optional<std::int64_t> pictures);

  EventSink& events_;
  ts::PicturePace pace_;
  std::int64_t place_ = 0;
  /// Of the last picture, unless that was a slate's.
  std::optional<FeedTime> last_capture_;
  /// From one picture to the next, if the last one followed a seam.
  std::optional<Duration> step_before_seam_;
  // Since then.
  bool has_gap_ = false;
  bool has_seam_ = false;
};

}  // namespace lockstep
