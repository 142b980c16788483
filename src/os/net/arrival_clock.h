#pragma once

// Turns the kernel's receive stamps, which are dates, into local time. A stamp is used only for its
// age, and only while the date has kept pace with the oscillator: an arrival that seemed too early
// would pass for a fast path and pull the clock solution, while a late one is just jitter.

#include <optional>

#include "core/base/time.h"

namespace lockstep {

class ArrivalClock {
 public:
  /// Call after each read of the socket. `emptied` says that the read left nothing behind.
  void handle_read(LocalTime now, UtcTime date, bool emptied);
  /// When a datagram of the last read arrived.
  [[nodiscard]] LocalTime arrival(UtcTime stamp) const;
  /// How much earlier it may have come. Zero where the stamp could be used.
  [[nodiscard]] Duration doubt(UtcTime stamp) const;

 private:
  struct Reading {
    LocalTime time = kLongAgo;
    UtcTime date{};
  };

  [[nodiscard]] std::optional<Duration> age_of(UtcTime stamp) const;
  [[nodiscard]] std::optional<Duration> age_since(Reading earlier, UtcTime stamp) const;

  Reading read_;
  Reading before_read_;
  bool emptied_ = false;
  /// The last read before `read_` that left nothing behind.
  Reading empty_;
  Reading before_empty_;
};

}  // namespace lockstep
