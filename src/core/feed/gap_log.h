#pragma once

// Within an epoch, numbers count pictures, so a gap is a run of numbers. Two epochs can count
// differently, and the log must still name as many frames as the edge skipped: it passes over
// numbers that only rename played pictures, and repeats numbers for pictures that have no others.

#include <deque>
#include <map>
#include <optional>

#include "core/base/event.h"
#include "core/base/frame.h"
#include "core/feed/cause.h"
#include "core/feed/hole_log.h"

namespace lockstep {

/// Accounts for an edge's frame numbers in order: each is played, or logged as a gap, once.
class GapLog {
 public:
  explicit GapLog(EventSink& events) : events_(events) {}

  /// What comes before `number` is not this edge's to account for.
  void start_from(FrameNumber number);
  /// Whether the first gap's start is only worked out from the time, as after a kill.
  void set_start_estimated(bool is_estimated) { is_start_estimated_ = is_estimated; }
  /// Numbers begin again, however high they have been.
  void forget();
  void begin_epoch(Epoch epoch, FrameNumber first);

  /// The last run played, so gaps are warnings from the start, unless they are the cost of joining.
  void take_over() { has_taken_over_ = true; }
  void note_played(FrameNumber number);
  /// As HoleLog::add().
  void note_released(const Frame& frame, bool follows_gap) { holes_.add(frame, follows_gap); }
  /// Everything before `end` that is not yet accounted for is a gap, in epoch `newest` or an
  /// earlier one. Some epoch must have begun.
  void skip_to(LocalTime now, FrameNumber end, Cause cause, Epoch newest);
  /// Comes before note_played(). If two epochs count differently, more pictures (`unshown`) lie
  /// between their frames than numbers, and those need a gap too. `newest_held` is of the old
  /// epoch.
  void note_change_of_epoch(LocalTime now, const Frame& last, const Frame& next,
                            FrameNumber unshown, FrameNumber newest_held);
  /// A long gap is logged in pieces, so that the log is never far behind.
  void advance(LocalTime now);

  /// The lowest number that is not yet accounted for.
  [[nodiscard]] FrameNumber next() const { return next_; }
  /// The same, but before the gap that is still growing.
  [[nodiscard]] FrameNumber first_unlogged() const { return skipped_ ? skipped_->first : next_; }
  /// Of the gap that is still growing, if one is.
  [[nodiscard]] std::optional<Cause> open_cause() const {
    return skipped_ ? std::optional(skipped_->cause) : std::nullopt;
  }
  [[nodiscard]] bool has_skipped() const { return skipped_ || !recent_.empty(); }
  /// Since the first frame was played.
  [[nodiscard]] std::uint64_t missed() const { return missed_; }

 private:
  struct Gap {
    Epoch epoch;
    FrameNumber first;
    FrameNumber last;
    Cause cause;
    LocalTime since;
  };

  /// Logs the numbers from `first` to before `end`, but for those that `epoch` has in a gap
  /// already. Returns how many it logged.
  FrameNumber log_as_used(LocalTime now, Epoch epoch, FrameNumber first, FrameNumber end);
  void flush();
  void log(const Gap& gap);

  EventSink& events_;
  HoleLog holes_{events_};
  /// The recent epochs by their first frames.
  std::map<FrameNumber, Epoch> epochs_;
  FrameNumber next_ = 0;
  std::optional<FrameNumber> last_played_;
  bool has_taken_over_ = false;
  bool is_start_estimated_ = false;
  std::uint64_t missed_ = 0;
  /// The newest of those that were skipped and logged. An old epoch can play on after them.
  std::deque<Gap> recent_;
  /// Not logged yet.
  std::optional<Gap> skipped_;
};

}  // namespace lockstep
