// Playout knows a gap by its frame numbers, and often learns those only when the gap is over. Some
// frames never get a number, as when the source itself is frozen. So an edge records the two things
// that it knows, and guesses nothing: which numbers it skipped between two times, and for how long
// it had nothing to play. The account works out what that cost (core/account/losses.h).
#pragma once

#include <deque>
#include <functional>

#include "core/account/entry.h"
#include "core/base/delivery.h"

namespace lockstep {

/// Dates an edge's gaps and stalls. All times are on the date of the last frame played.
class StallLog {
 public:
  /// `finish` is given gaps and stalls, each kind in order.
  explicit StallLog(std::function<void(Entry)> finish) : finish_(std::move(finish)) {}

  /// It begins at the capture time `from`, perhaps in a gap of `edge`'s, and goes by that one's
  /// pace until it has played.
  void begin_beside(const StallLog& edge, UtcTime from) {
    first_pace_ = std::max<Duration>(edge.frame_time(), 1ms);
    begins_at_ = from;
  }
  /// Playout has logged these frames as missed. Their times are not set.
  void note_missed(Entry gap) { undated_.push_back(std::move(gap)); }
  /// Playout has nothing to play.
  void note_stall(LocalTime now, Duration latency, std::string cause);
  /// In a stall, the feed went off air or on, `ahead` of the capture time that is due.
  void note_turn(LocalTime now, Duration ahead, std::string cause);
  /// `frame` was played between `not_before` and `now`.
  void note_played(LocalTime not_before, LocalTime now, const FrameLabel& frame,
                   std::uint32_t timeline);
  /// `due` is the capture time that should be playing. It counts only until a frame has been
  /// played, since a date can jump.
  void advance(LocalTime now, UtcTime due);
  void close(LocalTime now);

  [[nodiscard]] bool has_played() const { return last_.has_value(); }
  [[nodiscard]] bool is_stalled() const { return !stalls_.empty(); }

 private:
  struct LastPlayed {
    FrameLabel frame;
    LocalTime not_before;
    LocalTime not_after;
    std::uint32_t timeline = 0;
  };
  /// The mean length of some frames.
  struct Sample {
    Duration time{};
    std::int64_t frames = 0;
    Duration longest{};

    [[nodiscard]] Duration mean() const { return time / frames; }
    [[nodiscard]] Duration unevenness() const { return frames > 0 ? longest - mean() : 0s; }
  };

  void sample(Duration length);
  /// Tells all that is known of the time before `until`.
  void tell(UtcTime until);
  void keep_newest_numbers(std::uint64_t count);
  void date_numbers(Span span);
  [[nodiscard]] UtcTime due_at(LocalTime now) const;
  [[nodiscard]] UtcTime gap_start() const;
  [[nodiscard]] Duration frame_time() const;

  Duration first_pace_ = 20ms;
  std::optional<UtcTime> begins_at_;
  std::optional<LastPlayed> last_;
  std::vector<Entry> undated_;
  /// One for each cause, from where it has not been told.
  std::deque<Entry> stalls_;
  UtcTime told_until_{};
  std::function<void(Entry)> finish_;

  /// Since the frame rate last changed, and of the last second.
  Sample sampled_;
  Sample latest_;
  /// The most of late. It fades by an eighth each second.
  Duration unevenness_{};
};

}  // namespace lockstep
