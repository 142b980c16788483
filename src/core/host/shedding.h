#pragma once

// How many of its last feeds a host gives up, because it has no time for them all.
//
// A thread that is merely busy works in larger batches, and loses nothing. One that has stood still
// is behind, and catches up. Only an overloaded one never does. So a host goes by the least lag in
// each sample, and sheds once that has not fallen for several. A lag that grows by a third of the
// time shows that two thirds of the load are carried, which gives the size of the step. The next
// step waits until what was on its way has been read.
//
// A source that is far past its processors cannot wait so long. Each of its turns takes in all that
// came during the one before, so they grow by one factor, which is its load. It sheds by that
// factor at once, while the first feeds still have time. Stalls in a row can make turns grow too,
// so only those count in which the thread was mostly running.
//
// Feeds return as fast as the idle time seems to allow. A full thread's time says little of what it
// could carry, so one more is tried now and then in any case, and more rarely after each failure.

#include <array>
#include <cstddef>
#include <optional>

#include "core/base/time.h"

namespace lockstep {

class Shedding {
 public:
  struct Turn {
    /// By the clock.
    Duration length{};
    /// The longest that a datagram which it read had waited.
    Duration wait{};
    /// Whether a feed lags behind its supplier. A small socket overflows before anything waits
    /// long.
    bool is_pressed = false;
    /// The feeds that make work, or would if they were not shed.
    size_t feeds = 0;
    /// Whether the thread had no processor for most of it.
    bool was_stalled = false;
  };

  void note(LocalTime now, const Turn& turn);
  /// Never all of them.
  [[nodiscard]] size_t count() const { return count_; }

 private:
  struct Sample {
    LocalTime began = kLongAgo;
    /// A long turn counts only in part, so that a sample has time to catch up after a stall.
    Duration lasted{};
    Duration busy{};
    Duration least_lag = kForever;
    /// Each turn was less behind than the one before.
    bool has_only_gained = true;
    bool is_pressed = false;
  };
  /// Samples in a row in which the thread was full and behind, and did not gain.
  struct Strain {
    LocalTime since;
    /// The least of the first.
    Duration lag{};
    int samples = 0;
  };

  /// The factor by which the last turns have grown, if no stall can explain that.
  [[nodiscard]] std::optional<double> runaway_load() const;
  [[nodiscard]] bool has_return_failed(LocalTime now) const;
  void note_strain(LocalTime now, size_t kept, Duration lag);
  /// Gives up `step` of the `kept` feeds, while the thread is `lag` behind.
  void shed(LocalTime now, size_t kept, size_t step, Duration lag);
  void take_back(LocalTime now, size_t kept, double busy_share);

  size_t count_ = 0;
  /// Those of the last turns, newest first.
  std::array<Duration, 4> lengths_{};
  LocalTime last_turn_ = kLongAgo;
  Sample sample_;
  Strain strain_;
  /// The last strain or return.
  LocalTime calm_since_ = kLongAgo;
  LocalTime shed_at_ = kLongAgo;
  /// Until then the last step cannot have shown.
  LocalTime settles_at_ = kLongAgo;
  LocalTime returned_at_ = kLongAgo;
  size_t returned_ = 0;
  /// Just before that return.
  double busy_share_at_return_ = 0;
  unsigned failed_returns_ = 0;
};

}  // namespace lockstep
