// Playout knows a gap by its frame numbers, and often learns those only when the gap is over. Some
// frames never get a number, as when the source itself is frozen. What an edge always knows is how
// long it has shown nothing.
//
// So a gap is counted once, when it is over, and until then the edge only says that it is stalled.
// Its numbers are the count, unless both the time that passed and the stream's own time stamps show
// that the encoder made more. Numbers for frames that no source had are only its guess, so they
// may also be too many. An input that had stopped is not guessed to have started again,
// unless the source has found that its pictures were lost on the way, or its time off air has ended
// unheard.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "core/base/delivery.h"
#include "core/telemetry/entry.h"
#include "core/telemetry/spans.h"
#include "core/ts/packet.h"

namespace lockstep {

struct PlayedFrame {
  FrameLabel label;
  /// Its picture's decoding time stamp.
  std::optional<ts::Ticks> stamp;
  /// If it begins a stream: how many frames the source counted as lost just before it.
  std::uint16_t counted_before = 0;
};

/// Gives an edge's gaps their times and counts, and tells of its stalls.
class GapTimer {
 public:
  /// Playout has logged these frames as missed. Their times are not set.
  void note_missed(LocalTime now, Entry gap);
  /// Playout has nothing to play.
  void note_stall(LocalTime now, Duration latency, std::string cause);
  /// `frame` was played between `not_before` and `now`.
  void note_played(LocalTime not_before, LocalTime now, const PlayedFrame& frame);
  /// `due` is the capture time that should be playing. It counts only until a frame has been
  /// played, since a date can jump.
  void advance(LocalTime now, UtcTime due);
  void close(LocalTime now);

  [[nodiscard]] bool has_played() const { return last_.has_value(); }
  [[nodiscard]] bool is_stalled() const { return !gap_.stalls.empty(); }
  /// Gaps and stalls, each kind in order.
  std::vector<Entry> take() { return std::exchange(finished_, {}); }

 private:
  struct LastPlayed {
    PlayedFrame frame;
    LocalTime not_before;
    LocalTime not_after;
  };
  struct Stall {
    std::string cause;
    UtcTime from;
    /// The input had stopped, and is taken to be back: a break has ended unheard, or a new source
    /// has it.
    bool is_due_back = false;
  };
  /// All times are on the date of the last frame played.
  struct OpenGap {
    /// The frames before this are counted, and are this many.
    UtcTime counted_until{};
    std::uint64_t counted = 0;
    std::vector<Entry> undated;
    LocalTime undated_since{};
    /// One for each cause, as far as it has not been told.
    std::deque<Stall> stalls;
    /// The stalled time in which the encoder may have made frames.
    std::optional<Entry> blind;
    std::optional<UtcTime> input_stopped_at;
    /// The like after that, each from when the feed was due back on air.
    std::vector<Entry> blind_again;
  };

  /// The mean length of some frames.
  struct Sample {
    Duration time{};
    std::int64_t frames = 0;

    [[nodiscard]] Duration mean() const { return time / frames; }
  };

  void sample(Duration length);
  void tell_stalls(UtcTime until);
  /// `room` is how much of the stream there can be between the last frame played and `until`.
  void count(UtcTime until, Duration room);
  /// Returns how long their frames last, which is no more than `room`.
  Duration turn_into_gaps(std::vector<Entry>& stalls, Duration room) const;
  /// These take the place of the numbers.
  void count_by_time(std::vector<Entry> gaps);
  void spread_numbers(Span span);
  /// For numbers that fill these `stalls`, with breaks between them.
  void spread_numbers_over(const std::vector<Entry>& stalls, UtcTime until);
  [[nodiscard]] Duration room_before(const PlayedFrame& frame, Duration waited) const;
  /// With as many frames as last for `made`.
  [[nodiscard]] Entry timed(std::string_view kind, const std::string& cause, Span span,
                            Duration made) const;
  [[nodiscard]] Duration numbered_time() const;
  [[nodiscard]] UtcTime due_at(LocalTime now) const;
  [[nodiscard]] UtcTime gap_start() const;
  [[nodiscard]] Duration frame_time() const;

  std::optional<LastPlayed> last_;
  OpenGap gap_;
  std::vector<Entry> finished_;

  /// Since the frame rate last changed, and of the last second.
  Sample sampled_;
  Sample latest_;
};

}  // namespace lockstep
