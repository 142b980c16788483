#pragma once

// Notices two oscillators that part faster than their nodes believe.
//
// A round trip does not depend on either clock, and an exchange misleads by at most half of what it
// took more than the quickest. So this needs no line and no lock, both of which a faulty
// oscillator spoils. A new route can move the offset once, but only a rate moves it on and on.

#include "core/clock/exchange.h"

namespace lockstep {

class RateWatch {
 public:
  /// `rate` is what the peer's oscillator is believed to gain on this one.
  void add(const Exchange& exchange, double rate, bool met_queue);
  /// 1 if the peer's has lately gained more than that, -1 if less, and otherwise 0.
  [[nodiscard]] int straying(LocalTime now) const;
  /// Whether that may be about to show.
  [[nodiscard]] bool has_just_moved(LocalTime now) const;

 private:
  // In seconds.
  double quickest_ = INFINITY;
  double mean_wait_ = 0;
  size_t exchanges_ = 0;
  /// Where the offset lies at `at_`, by the exchanges since it last moved.
  double least_ = -INFINITY;
  double most_ = INFINITY;
  LocalTime at_ = kLongAgo;

  int direction_ = 0;
  /// In a row, in that direction.
  int moves_ = 0;
  /// Their sum in seconds, less what quicker exchanges have since shown to be jitter.
  double moved_by_ = 0;
  LocalTime moved_at_ = kLongAgo;
  LocalTime strayed_at_ = kLongAgo;
};

}  // namespace lockstep
