#pragma once

// Decides which mapping a node keeps to, and whether that is good enough to play by. A fresh
// solution comes first, then locked neighbours that agree, then the oscillator alone.

#include "core/clock/bracket.h"
#include "core/clock/consensus.h"
#include "core/clock/output_clock.h"

namespace lockstep {

class Steering {
 public:
  explicit Steering(EventSink& events) : events_(events) {}

  void found(LocalTime now, const Line& mapping);
  /// The source that leads is locked by definition, if it has a mapping at all.
  void set_leading(LocalTime now, bool leading);
  /// Does nothing unless the mapping is rough.
  void guess(LocalTime now, FeedTime reading);
  void forget_mapping();
  /// The mapping is only rough from now on.
  void unlock(std::string_view cause);

  void apply(LocalTime now, const Solution::Settled& solution, Duration fresh_for);
  /// Only needed while there is no fresh solution.
  void consult(LocalTime now, const std::vector<Vote>& votes, std::optional<Bracket::Fix> fix = {});
  /// Reports the beginning and the end of a holdover.
  void review(LocalTime now);

  [[nodiscard]] bool has_mapping() const { return state_ != State::kUnmapped; }
  [[nodiscard]] const OutputClock& output() const { return output_; }
  [[nodiscard]] bool locked(LocalTime now) const {
    return state_ == State::kLocked && now >= plays_from_ &&
           (role_ != Lead::kFollows || now < std::min(holds_until_, checked_at_ + kUncheckedFor));
  }
  [[nodiscard]] ClockStanding standing(LocalTime now) const;
  /// Fills in what concerns the mapping.
  [[nodiscard]] ClockStatus status(LocalTime now) const;

 private:
  enum class State : std::uint8_t {
    kUnmapped,
    kRough,
    /// Was locked, and has since had nothing to check its oscillator against. It does not play, but
    /// a source that restarts can still take the time from it.
    kUnchecked,
    kLocked,
  };
  enum class Lead : std::uint8_t {
    kFollows,
    kLeads,
    /// It began to lead before it was locked, as after a restart. No other node goes by it yet.
    kLeadsOnAGuess,
  };
  struct Quality {
    Duration estimated_error{};
    Duration guaranteed_error{};
    /// How far the rate may be wrong.
    double drift = 0;
  };

  void steer(LocalTime now, const Line& mapping, Duration doubt, std::string_view by);
  void confirm(LocalTime now, Quality quality);
  void fall_to(State state, std::string_view cause);

  EventSink& events_;
  OutputClock output_;
  State state_ = State::kUnmapped;
  Lead role_ = Lead::kFollows;
  /// A step holds playout back for a moment.
  LocalTime plays_from_{};
  LocalTime holds_until_ = kLongAgo;
  LocalTime fresh_until_ = kLongAgo;
  LocalTime confirmed_at_{};
  /// When a solution or any one neighbour last bore the mapping out.
  LocalTime checked_at_{};
  Quality quality_;
  std::optional<LocalTime> voting_since_;
  bool holdover_ = false;
};

}  // namespace lockstep
