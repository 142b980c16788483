#pragma once

// Feed time never depends on a host's date, which anyone may set. The date is still watched: a
// trusted one corrects its region.

#include <deque>
#include <optional>

#include "core/clock/messages.h"

namespace lockstep {

/// Follows the host's date against its oscillator, and notices when someone sets it.
class DateWatch {
 public:
  /// Returns the size of a step, once a few readings have confirmed it.
  std::optional<Duration> add(LocalTime now, UtcTime date);
  /// The oscillator has jumped, so the last step may not have been the date's.
  void forget() { *this = {}; }
  void suspect() { suspect_ = true; }

  [[nodiscard]] std::optional<DateReport> report() const;

 private:
  struct Reading {
    LocalTime at;
    Duration offset;
  };

  std::deque<Reading> readings_;
  int strays_ = 0;
  bool suspect_ = false;
};

/// What is left of a difference between dates if one of them has had a leap second.
Duration without_leap_second(Duration difference);

}  // namespace lockstep
