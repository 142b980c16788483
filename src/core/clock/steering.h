#pragma once

#include "core/clock/consensus.h"
#include "core/clock/output_clock.h"

namespace lockstep {

/// Decides which mapping a node keeps to, and whether that is good enough to play by. A fresh
/// solution comes first, then locked neighbours that agree, then the oscillator alone.
class Steering {
 public:
  explicit Steering(EventSink& events) : events_(events) {}

  void found(LocalTime now, const Line& mapping);
  /// The source that leads is locked by definition, if it has a mapping at all.
  void set_leading(LocalTime now, bool leading);
  void forget_mapping();
  /// The mapping is only rough from now on.
  void unlock(std::string_view cause);

  void apply(LocalTime now, const Solution::Settled& solution, Duration fresh_for);
  /// Only needed while there is no fresh solution.
  void consult(LocalTime now, const std::vector<Vote>& votes);
  /// Reports the beginning and the end of a holdover.
  void review(LocalTime now);

  [[nodiscard]] bool has_mapping() const { return has_mapping_; }
  [[nodiscard]] const OutputClock& output() const { return output_; }
  [[nodiscard]] bool locked(LocalTime now) const {
    return now >= locked_from_ && (leading_ || now < locked_until_);
  }
  [[nodiscard]] ClockStanding standing(LocalTime now) const;
  /// Fills in what concerns the mapping.
  [[nodiscard]] ClockStatus status(LocalTime now) const;

 private:
  struct Quality {
    Duration estimated_error{};
    Duration guaranteed_error{};
    /// How fast the error may grow.
    double drift = 0;
  };

  void join(LocalTime now, const std::vector<Vote>& votes);
  void steer(LocalTime now, const Line& mapping, std::string_view by);
  void confirm(LocalTime now, Quality quality);

  EventSink& events_;
  OutputClock output_;
  bool has_mapping_ = false;
  bool leading_ = false;
  /// It began to lead before it was locked, as after a restart.
  bool leads_on_a_guess_ = false;
  LocalTime locked_from_ = kNever;
  LocalTime locked_until_ = kLongAgo;
  LocalTime fresh_until_ = kLongAgo;
  LocalTime confirmed_at_{};
  Quality quality_;
  std::optional<LocalTime> voting_since_;
  bool holdover_ = false;
};

}  // namespace lockstep
