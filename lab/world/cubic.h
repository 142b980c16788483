#pragma once

// The sending half of a bulk TCP flow under CUBIC (RFC 9438), counted in whole segments.
//
// What matters to a neighbour on the same line is how the flow fills the queue and backs off. So
// the window follows the RFC, and reliability is left out: a lost segment is replaced by a new
// one, which loads the line just as sending it again would.

#include <cstdint>

#include "lab/world/true_time.h"

namespace lockstep::lab {

class Cubic {
 public:
  /// The receiver's answer to a segment. Paths keep order, so it also tells of every earlier one.
  struct Ack {
    /// Counted from 1.
    std::uint64_t number = 0;
    TrueTime sent{};
    /// How many segments have arrived in all.
    std::uint64_t arrived = 0;
  };

  [[nodiscard]] bool may_send() const { return static_cast<double>(sent_ - settled_) < window_; }
  /// Returns the segment's number.
  std::uint64_t send(TrueTime now);
  void handle_ack(TrueTime now, const Ack& ack);

  [[nodiscard]] TrueTime timeout_at() const;
  void handle_timeout();

 private:
  void back_off();
  void grow(TrueTime now, Duration round_trip, double acked);

  double window_ = 10;
  double threshold_ = 1e9;
  /// The window at the last loss, which the curve returns to at `plateau_at_`.
  double last_peak_ = 0;
  TrueTime plateau_at_ = kEndOfTime;
  /// What Reno would have by now, which CUBIC never falls below.
  double reno_window_ = 0;

  std::uint64_t sent_ = 0;
  /// Segments up to this number have arrived or are lost.
  std::uint64_t settled_ = 0;
  std::uint64_t arrived_ = 0;
  /// Losses up to this number have had their answer.
  std::uint64_t recovering_until_ = 0;

  Duration least_round_trip_ = kForever;
  Duration round_trip_ = 800ms;
  TrueTime waiting_since_{};
  int timeouts_ = 0;
};

}  // namespace lockstep::lab
