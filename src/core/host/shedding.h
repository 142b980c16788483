#pragma once

// How many of its last feeds a host gives up, because it has no time for them all.
//
// A thread that is merely busy works in larger batches, and loses nothing. One that is merely
// behind has stood still, and catches up. So a host sheds only when it has been both for seconds,
// and is not gaining. What a feed costs is not known, so it sheds in steps until that ends.
//
// A source that is far past its processors cannot wait for seconds. Each of its turns takes in all
// that came during the one before, so they grow by one factor, which is its load. It sheds by that
// factor at once, while the first feeds still have time.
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
  };

  void note(LocalTime now, const Turn& turn);
  /// Never all of them.
  [[nodiscard]] size_t count() const { return count_; }

 private:
  struct Sample {
    LocalTime began = kLongAgo;
    Duration busy{};
    Duration longest_turn{};
    Duration lag{};
    bool is_pressed = false;
  };
  /// Samples in a row in which the thread was full and behind.
  struct Strain {
    LocalTime since;
    /// The most since it last gained, and how many samples that is.
    Duration lag{};
    int samples = 0;
    /// Of the last sample.
    Duration longest_turn{};
    /// Rises with each sample that brings no relief.
    double setbacks = 0;
  };

  /// The factor by which the last turns have grown, if no stall can explain that.
  [[nodiscard]] std::optional<double> runaway_load() const;
  [[nodiscard]] bool has_return_failed(LocalTime now) const;
  /// Gives up `step` of the `kept` feeds.
  void shed(LocalTime now, size_t kept, size_t step);
  void take_back(LocalTime now, size_t kept, double busy_share);

  size_t count_ = 0;
  /// Those of the last turns, newest first.
  std::array<Duration, 4> lengths_{};
  Sample sample_;
  Strain strain_;
  /// Since the last strain or return.
  Sample calm_;
  LocalTime shed_at_ = kLongAgo;
  LocalTime returned_at_ = kLongAgo;
  size_t returned_ = 0;
  unsigned failed_returns_ = 0;
};

}  // namespace lockstep
