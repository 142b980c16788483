#pragma once

// Gives frames their capture times. A frame's arrival says only how late it can have been taken: an
// encoder, a line or this very machine may have held it up. So a frame has the time at which it
// would have come undelayed, along the DTS or the PCR, whichever fits. If that leaves it too little
// of the latency, it is missed and logged.
//
// Only later frames can tell a backlog from a longer way, or show that a sender has opened with
// one. So a frame whose time is in doubt waits for them, for as long as the latency has room.
//
// Two sources must give a picture the same time without talking, from arrivals that differ. The
// earliest arrivals of the last seconds are what they have in common.

#include <deque>
#include <optional>

#include "core/ts/lateness_habit.h"
#include "core/ts/timeline_fit.h"

namespace lockstep::ts {

class CaptureClock {
 public:
  /// For an encoder's jitter, a frame's time may lie so long before its arrival at any latency.
  static constexpr Duration kMostSmoothing = kMostJitter;
  /// The longest that one waits for a new delay to show.
  static constexpr Duration kLongestWaitForPace = 400ms;

  struct Stamps {
    std::optional<Ticks> dts;
    /// The PCR's value at the frame's first byte.
    std::optional<Ticks> pcr;
    bool constant_rate = false;
    /// In a constant-rate stream, how far the PCR runs on to the end of that byte's datagram.
    Ticks rest_of_datagram = 0;
  };

  struct Date {
    /// Later than the last, and otherwise not after the frame's arrival.
    LocalTime capture = kLongAgo;
    /// It is of a backlog, and may be older by any amount.
    bool is_unknown = false;
    /// The line of time has moved later here.
    bool moves_line = false;
  };

  /// What the latency leaves for waits on this side of the source. Until it is told, none waits.
  void set_slack(Duration slack) { slack_ = slack; }

  /// Takes each frame as it begins.
  void add(LocalTime now, LocalTime arrived, const Stamps& stamps);
  /// A frame that stands for a loss, at that time.
  void add_lost(LocalTime now, LocalTime time);
  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const;
  /// The dates of the frames, in their order, as they become known.
  std::optional<Date> take();

  /// The stamps that follow have nothing to do with the earlier ones.
  /// `may_have_backlog`: their sender may open with frames that it has held.
  void restart(bool may_have_backlog = true);
  /// The oscillator has jumped. Frames that wait were not held up, and keep their arrivals.
  void forget_arrivals();
  /// Before a frame that follows a break, and may be of the same stream or of another.
  void cross_seam(LocalTime arrived, const Stamps& stamps);

  /// The newest frame's capture time and that of the one before, by what is known so far.
  [[nodiscard]] LocalTime newest() const { return time_of_last(1); }
  [[nodiscard]] LocalTime before_newest() const { return time_of_last(2); }
  /// How late the sender's frames are by habit, as far as that comes out of the latency.
  [[nodiscard]] Duration usual_lateness() const {
    return std::min(habit_.usual(), room_for_habit());
  }

 private:
  struct Frame {
    /// When it was handed to us, which after a freeze is long after it arrived.
    LocalTime seen{};
    LocalTime arrived{};
    /// Its stream time on each timeline that it shows.
    std::optional<Duration> dts;
    std::optional<Duration> pcr;
    Duration rest_of_datagram{};
    bool follows_pause = false;
    bool is_of_opening = false;

    [[nodiscard]] bool is_stamped() const { return dts || pcr; }
  };
  /// A sender's first frames, until they have kept pace with their stamps.
  struct Opening {
    Frame first;
    /// The last that has come much sooner than those before it.
    Frame gained;
  };

  void choose_timeline(bool constant_rate);
  [[nodiscard]] bool goes_by_pcr(const Frame& frame) const {
    return frame.pcr && (follows_pcr_ || !frame.dts);
  }
  [[nodiscard]] const TimelineFit& fit_of(const Frame& frame) const {
    return goes_by_pcr(frame) ? by_pcr_ : by_dts_;
  }
  /// How far behind it is on every timeline that it shows.
  [[nodiscard]] Duration least_lateness(const Frame& frame) const;
  [[nodiscard]] Duration lateness(const Frame& frame) const;
  [[nodiscard]] Duration room() const;
  [[nodiscard]] Duration room_for_habit() const;
  [[nodiscard]] Duration shortest_wait() const;
  [[nodiscard]] LocalTime time_of(const Frame& frame) const;
  /// Counted from 1.
  [[nodiscard]] LocalTime time_of_last(size_t place) const;

  [[nodiscard]] bool is_backlog_in_doubt() const { return opening_ && may_have_backlog_ && slack_; }
  void follow_opening(const Frame& frame);
  [[nodiscard]] Duration quiet_to_end_opening() const;
  void end_opening();
  /// Takes the stamps from the frames that wait.
  void go_by_arrivals();
  /// When the first frame that waits gets its date, unless a later one settles that.
  [[nodiscard]] LocalTime first_waits_until() const;
  void date_first();

  std::optional<Duration> slack_;
  TimelineFit by_dts_;
  TimelineFit by_pcr_;
  bool follows_pcr_ = false;
  LatenessHabit habit_;
  bool expects_opening_ = true;
  bool may_have_backlog_ = true;
  std::optional<Opening> opening_;
  std::deque<Frame> waiting_;
  std::deque<Date> dates_;
  bool has_moved_ = false;
  LocalTime last_arrival_ = kLongAgo;
  /// Of the last two frames that have their dates.
  LocalTime last_ = kLongAgo;
  LocalTime before_last_ = kLongAgo;
  /// How long the last of those with a stamp was held up.
  Duration held_for_{};
};

}  // namespace lockstep::ts
