// A line for each frame would be 620 million lines a match. This gathers frames into runs, so
// that steady play costs an entry every ten seconds and a flood of gaps a few a second, and still
// keeps every frame's number, which is what lets two hosts' records be laid over each other.
#pragma once

#include "core/account/entry.h"
#include "core/base/delivery.h"

namespace lockstep {

/// How long a frame is taken to last, however long the source says.
inline Duration length_of(const FrameLabel& frame) {
  return std::clamp<Duration>(frame.span, 0s, 2s);
}

inline Duration date_offset_of(const FrameLabel& frame) {
  return frame.capture_utc.time_since_epoch() - frame.capture.time_since_epoch();
}

/// One frame as a gap.
Entry gap_of(const FrameLabel& frame, std::string_view cause);

/// Turns what an edge, or one of its outputs, played and missed into entries. Give it both in
/// order.
class RunLog {
 public:
  /// `output` is empty for the edge as a whole.
  explicit RunLog(std::vector<Entry>& finished, std::string output = {})
      : finished_(finished), output_(std::move(output)) {}

  void add_played(LocalTime now, const FrameLabel& frame, Duration clock_error,
                  std::string_view subject = {});
  /// Or a stall, which is finished at once.
  void add_gap(LocalTime now, Entry gap);
  /// Ends the run of played frames early.
  void finish_played();
  /// Finishes the entries that have stopped growing by `now`. With kNever that is all.
  void advance(LocalTime now);

  /// Every entry about an earlier capture time is finished.
  [[nodiscard]] FeedTime complete_until() const;
  /// The run of played frames that has not ended yet.
  [[nodiscard]] const std::optional<Entry>& growing() const { return played_; }

 private:
  struct Growing {
    Entry entry;
    LocalTime closes_at;
  };

  std::vector<Entry>& finished_;
  std::string output_;
  std::optional<Entry> played_;
  LocalTime played_closes_at_{};
  /// One for each recent cause.
  std::vector<Growing> gaps_;

  std::optional<FrameLabel> last_played_;
  FeedTime reached_{};
  LocalTime gap_grew_at_{};
  bool in_gap_ = false;
  bool awaiting_keyframe_ = false;
};

}  // namespace lockstep
