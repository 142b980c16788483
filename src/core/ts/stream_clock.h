#pragma once

// The stream's own clocks. Muxers restart them with or without notice, so a jump is judged against
// the time that has really passed. At a constant rate the PCR also counts packets, which shows a
// loss that the continuity counters miss.

#include <optional>

#include "core/ts/packet.h"

namespace lockstep::ts {

/// Whether a step back is one within the stream's order, given the step before it. Datagrams are
/// reordered a little. In a stream without DTS, a run of B-frames begins inside the step that the
/// picture before it made, however long the run.
bool is_reordering(Ticks step, Ticks step_before);

/// Follows one series of time stamps.
class StampSeries {
 public:
  /// Returns false if the stamp jumped back, or further ahead than the time that has passed allows.
  bool add(LocalTime arrived, Ticks stamp);

  [[nodiscard]] std::optional<Ticks> last() const { return last_; }
  /// From the stamp before the last to the last.
  [[nodiscard]] Ticks step() const { return step_; }

 private:
  std::optional<Ticks> last_;
  LocalTime arrived_{};
  Ticks step_ = 0;
};

/// Tells the PCR's value at any packet, from the last PCR and the rate before it.
class PcrClock {
 public:
  /// `position` counts packets. Returns false on a jump, as StampSeries does.
  bool add(LocalTime arrived, std::uint64_t position, Ticks pcr);

  [[nodiscard]] std::optional<Ticks> last() const { return series_.last(); }
  [[nodiscard]] Ticks step() const { return series_.step(); }
  [[nodiscard]] std::optional<Ticks> at(std::uint64_t position) const;
  /// Whether at() has foreseen nearly all recent PCRs.
  [[nodiscard]] bool constant_rate() const { return foreseen_ > 0.5; }
  /// How many packets too few came before the last PCR, if the rate had been constant until then.
  [[nodiscard]] double shortfall() const { return shortfall_; }
  /// Whether the last PCR came just where the rate had it.
  [[nodiscard]] bool was_foreseen() const { return was_foreseen_; }

 private:
  StampSeries series_;
  std::uint64_t position_ = 0;
  double ticks_per_packet_ = 0;
  double foreseen_ = 0;
  double shortfall_ = 0;
  bool was_foreseen_ = false;
};

}  // namespace lockstep::ts
