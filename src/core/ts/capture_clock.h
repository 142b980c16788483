#pragma once

// An encoder sends a large picture late and the next ones in a burst, and edges would repeat that
// unevenness if capture times were plain arrivals. The stream's own stamps are even, but may stray
// from real time by hundreds of milliseconds. So arrivals are smoothed along the DTS or the PCR,
// whichever fits, and only so far.
//
// Two sources must give a picture the same time without talking, from arrivals that differ a
// little. So nothing here depends on a timer or a long past, and a delay takes effect by degrees.

#include <deque>
#include <optional>

#include "core/ts/packet.h"

namespace lockstep::ts {

/// Maps one of the stream's timelines onto local time. Delays only ever add to an arrival, so the
/// mapping follows the earliest arrivals: at once when they come earlier, gently when later.
class TimelineFit {
 public:
  /// Returns when a frame with this stamp would have arrived undelayed; never after `arrived`.
  LocalTime add(LocalTime arrived, Ticks stamp);

  /// What add() would return for a frame that was not early.
  [[nodiscard]] LocalTime predict(Ticks stamp) const;
  /// Whether it has seen enough frames for misfit() to mean something.
  [[nodiscard]] bool settled() const;
  /// How far recent arrivals were from the mapping, on average.
  [[nodiscard]] Duration misfit() const { return misfit_; }

 private:
  struct Sample {
    LocalTime arrived;
    /// Arrival less stream time.
    Duration offset;
  };

  void follow_earliest(Sample sample, Duration elapsed);
  void follow_step(Sample sample);

  int samples_ = 0;
  Ticks last_stamp_ = 0;
  LocalTime last_arrival_{};
  /// The stamps, unwrapped and summed. Whole seconds move into the second, so that none overflows.
  Ticks ticks_ = 0;
  Duration seconds_{};
  Duration offset_{};
  Duration misfit_{};
  /// Recent samples that no later one undercuts; the front has the least offset.
  std::deque<Sample> earliest_;
  /// The first of an unbroken run of samples with nearly equal offsets.
  Sample steady_since_{};
};

/// Gives frames their capture times: their arrivals, smoothed along DTS or PCR, whichever fits.
class CaptureClock {
 public:
  static constexpr Duration kMostSmoothing = 50ms;

  struct Stamps {
    std::optional<Ticks> dts;
    /// The PCR's value at the frame's first byte.
    std::optional<Ticks> pcr;
    bool constant_rate = false;
    /// In a constant-rate stream, how far the PCR runs on to the end of that byte's datagram.
    Ticks rest_of_datagram = 0;
  };

  /// Later than the last, and otherwise from kMostSmoothing before `arrived` up to it.
  LocalTime capture(LocalTime arrived, const Stamps& stamps);
  /// When its DTS says that a frame came, if that is longer before `read` than smoothing allows.
  [[nodiscard]] std::optional<LocalTime> came_earlier(LocalTime read, const Stamps& stamps) const;
  /// The stamps that follow have nothing to do with the earlier ones.
  void restart();

 private:
  void choose_timeline(bool constant_rate);

  TimelineFit by_dts_;
  TimelineFit by_pcr_;
  bool follows_pcr_ = false;
  LocalTime last_ = kLongAgo;
  LocalTime last_arrival_ = kNever;
  LocalTime rests_until_ = kLongAgo;
  /// How far frames were being smoothed before that rest.
  Duration usual_{};
};

}  // namespace lockstep::ts
