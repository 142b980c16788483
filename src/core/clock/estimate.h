#pragma once

// What a node knows of feed time: one mapping, and how wrong it may be. Solutions, neighbours and
// the host's disk all offer measurements. The estimate takes one that is surer than itself, or that
// proves it wrong, and in between its error grows with the oscillator's drift.
//
// The rest follows from the error. The node is locked while that is small. A start, a guess and a
// jump of the oscillator each make it large, and in a holdover it only grows.

#include <optional>

#include "core/base/event.h"
#include "core/clock/output_clock.h"

namespace lockstep {

/// A clock locks when its error is down to this. Two such clocks leave room in the skew gate.
inline constexpr Duration kLockWithin = 6ms;
/// It unlocks beyond half of the skew gate.
inline constexpr Duration kUnlockBeyond = 8ms;
/// Beyond this the skew promise is already broken, and slewing would only prolong that.
inline constexpr Duration kLargestSlew = 12ms;
/// The error of a mapping about which nothing is known.
inline constexpr Duration kUnknownError = 10s;

struct Measurement {
  Line mapping;
  /// Against the other nodes: three standard deviations of what more measuring could remove.
  Duration error = kUnknownError;
  /// Likewise, of what no measuring can: how uneven the paths may be.
  Duration unevenness{};
  /// Against the source, however uneven the paths are.
  Duration guaranteed_error = kUnknownError;
  /// How far the rate may be wrong. Unmeasured, it is what two ordinary oscillators differ by.
  double drift = 150e-6;

  static auto fields(auto& self) {
    return std::tie(self.mapping, self.error, self.unevenness, self.guaranteed_error, self.drift);
  }
};

/// How long playout waits after the clock has been set `ahead`.
Duration wait_after_step(Duration ahead);
Event step_event(Duration ahead, std::string_view by);

class Estimate {
 public:
  explicit Estimate(EventSink& events) : events_(&events) {}

  /// Takes all that `other` knows, for a timeline that is `ahead` of its.
  void go_on_from(const Estimate& other, Duration ahead);
  /// Takes `measured` whatever was known. It may have been made a while ago.
  void take(LocalTime now, const Measurement& measured, std::string_view by);
  /// Takes `measured` if it is surer, or proves the mapping wrong. Returns whether it did.
  bool weigh(LocalTime now, const Measurement& measured, std::string_view by);
  /// Only a solution knows how uneven the paths are, so any that could lock the clock moves it.
  bool weigh_solution(LocalTime now, const Measurement& measured);
  /// Notes that `measured` bears the mapping out, if it does, and moves nothing.
  void check(LocalTime now, const Measurement& measured);
  /// Keeps the mapping, but nothing is known of its error any more.
  void doubt(std::string_view cause);
  /// The oscillator has strayed from the mapping. One that does so again soon is not played by.
  void refute(LocalTime now);
  /// Its rate is not the mapping's, so it is not played by until that has been right for a while.
  void hold_unsteady(LocalTime now);
  void forget(std::string_view cause);
  /// Each move of the leading source's clock moves every frame, so it makes none on a mere guess.
  void set_leading(bool leading) { leads_ = leading; }
  /// The mapping agrees with the encoder's stamps, which no queue on a path can bend. Until it is
  /// next stepped, only its own packets can prove a leader far wrong, and no solution can.
  void note_encoder_agrees() { encoder_agrees_ = true; }
  /// Locks or unlocks by the error at `now`, and says so.
  void review(LocalTime now, std::string_view by = "its oscillator");

  [[nodiscard]] bool has_mapping() const { return has_mapping_; }
  [[nodiscard]] const OutputClock& output() const { return output_; }
  [[nodiscard]] bool locked(LocalTime at) const;
  /// What is known at `now`, if the oscillator has kept its rate. Peers go by this, so that a
  /// source that returns can take the time from nodes that have long had nobody to check with.
  [[nodiscard]] Measurement known(LocalTime now) const;
  /// Likewise of the last measurement that could lock, though poorer ones have replaced it.
  [[nodiscard]] std::optional<Measurement> last_sure(LocalTime now) const;
  /// The error of output(), which also allows for a faulty oscillator and for a slew under way.
  [[nodiscard]] Duration error(LocalTime now) const;

 private:
  [[nodiscard]] Duration error_of_target(LocalTime at) const;
  void unlock(std::string_view cause);

  EventSink* events_;
  /// Stated at the instant when it was measured.
  Measurement last_;
  std::optional<Measurement> last_sure_;
  /// When something last bore it out.
  LocalTime checked_at_{};
  OutputClock output_;
  bool has_mapping_ = false;
  bool leads_ = false;
  bool encoder_agrees_ = false;
  /// The limit for unlocking is a little wider than for locking, so that the two do not alternate.
  bool is_locked_ = false;
  /// A step holds playout back for a moment.
  LocalTime plays_from_{};
  LocalTime refuted_at_ = kLongAgo;
  LocalTime steady_from_ = kLongAgo;
};

}  // namespace lockstep
