#pragma once

// A run has one line of time. One encoder's stream may take longer to reach one source than the
// other, and a picture must still have one deadline at every site, even while the network is split.
//
// So a hot standby measures the feed's capture times against its own at equal pictures, and keeps
// the difference, which is within the slack, when it takes over. It keeps that until its input
// starts afresh, since the input may then come by another way.

#include <deque>
#include <optional>
#include <utility>

#include "core/source/placement.h"

namespace lockstep {

/// What a latency leaves beyond the way to the farthest edges.
inline Duration slack_in(Duration latency) {
  // Half of the longest round trip on earth, a relay, and time for parity.
  constexpr Duration kWayToEdges = 400ms;
  return std::max<Duration>(latency - kWayToEdges, 0ms);
}

/// Inputs that are no further apart share one line at any latency.
inline constexpr Duration kLevelWithin = 200ms;

/// How far an input may be from the feed, either way, and still keep its times.
inline Duration most_lag_in(Duration latency) { return std::max(slack_in(latency), kLevelWithin); }

class LineOfTime {
 public:
  /// The leader, which may be this source, has made a landmark of the frame that we took at `own`.
  void note(LocalTime own, const Landmark& landmark);
  /// Of each beacon that this source follows.
  void follow(const TimeBase& base);
  /// Feed time has begun afresh.
  void forget() { samples_.clear(); }

  /// The feed's capture time for a frame that we took at LocalTime{}, if that has been measured. It
  /// goes by local time, so a step of our own feed clock does not move it.
  [[nodiscard]] std::optional<FeedTime> input_zero(LocalTime now) const;

  /// This source leads, and keeps the feed's times by adding `offset` to its own.
  void keep(Duration offset) { base_.offset = offset; }
  /// It leads, and goes by its own input whatever the feed's times were.
  void start_afresh(Epoch epoch);
  /// It leads, and moves the line by changing what it adds.
  void move_to(Duration offset) { base_.moved += offset - std::exchange(base_.offset, offset); }

  [[nodiscard]] const TimeBase& base() const { return base_; }
  /// While this source leads.
  [[nodiscard]] Duration offset() const { return base_.offset; }

 private:
  struct Sample {
    LocalTime own;
    FeedTime zero;
  };

  TimeBase base_;
  std::deque<Sample> samples_;
  /// Of their zeros, since either input may have come in a burst.
  FeedTime median_{};
};

/// An `offset` that makes up for our input's lag ends with that lag, or the intake's frame `serial`
/// would be early. Returns what is left of it. The feed gives that frame `number`.
Duration without_ended_lag(Duration offset, const Placement& placement, const Intake& intake,
                           Intake::Serial serial, FrameNumber number, FeedTime input_zero);

/// For Beacon::stamp_at_zero.
ts::Ticks stamp_at_zero(ts::Ticks stamp, FeedTime capture);
/// The encoder's stamp of the newest picture that the beacon tells of.
std::optional<ts::Ticks> newest_stamp(const Beacon& beacon);

/// How far our input's time stamps are ahead of the last source's, for the same capture time.
std::optional<Duration> lead_of_stamps(const Intake& intake, const Beacon& last,
                                       FeedTime input_zero);

}  // namespace lockstep
