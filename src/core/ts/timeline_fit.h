#pragma once

// Maps one of the stream's timelines onto local time. Delays only ever add to an arrival, so the
// line follows the earliest arrivals: at once when they come earlier, and gently when they drift.
//
// Arrivals that fall well behind it have been held up. A backlog drains, and a longer way does not,
// so the line moves only when stamps and arrivals have kept pace again.

#include <deque>
#include <optional>

#include "core/ts/packet.h"

namespace lockstep::ts {

/// A frame that is no further behind the line is on it, but for its encoder's jitter.
inline constexpr Duration kMostJitter = 50ms;

class TimelineFit {
 public:
  /// Returns the stamp's stream time, which counts on from the first stamp.
  Duration add(LocalTime arrived, Ticks stamp);

  /// When a frame of that stream time would have arrived undelayed.
  [[nodiscard]] LocalTime at(Duration stream_time) const {
    return LocalTime{stream_time + offset_};
  }
  /// The same for a stamp that has yet to be added. Nothing unless it lies after the last.
  [[nodiscard]] std::optional<LocalTime> predict(Ticks stamp) const;
  /// Whether it has seen enough frames for misfit() to mean something.
  [[nodiscard]] bool settled() const;
  /// How far recent arrivals were from the line, on average.
  [[nodiscard]] Duration misfit() const { return misfit_; }
  /// If that frame and those since have kept pace behind the line: when it will move to them.
  [[nodiscard]] std::optional<LocalTime> moves_at(Duration stream_time) const;
  /// Arrivals have long been falling further behind the line, so the stamps keep no time.
  [[nodiscard]] bool is_astray() const { return is_astray_; }
  /// Whether the last stamp has made frames later by a step that sites would notice.
  [[nodiscard]] bool has_stepped() const { return has_stepped_; }

 private:
  struct Sample {
    LocalTime arrived;
    /// Arrival less stream time.
    Duration offset;
  };
  /// A run of samples whose least offsets are nearly equal.
  struct Level {
    Sample first{};
    Duration least{};
    /// After a stop, stamps that seem to carry on may be a restarted encoder's, by chance.
    bool follows_stop = false;
    /// Those on it that the next has not undercut, and those above it since one was on it.
    int rests = 0;
    int rises = 0;
  };

  [[nodiscard]] LocalTime level_counts_at() const;
  void follow_level(Sample sample);
  void follow_earliest(Sample sample);

  int samples_ = 0;
  Ticks last_stamp_ = 0;
  Sample last_{};
  /// The stamps, unwrapped and summed. Whole seconds move into the second, so that none overflows.
  Ticks ticks_ = 0;
  Duration seconds_{};
  Duration offset_{};
  Duration misfit_{};
  /// Recent samples that no later one undercuts; the front has the least offset.
  std::deque<Sample> earliest_;
  Level level_;
  /// Since a sample was last on the line: when the first came, and the greatest offset.
  LocalTime behind_since_ = kNever;
  Duration peak_{};
  bool is_astray_ = false;
  bool has_stepped_ = false;
};

}  // namespace lockstep::ts
