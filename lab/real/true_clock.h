#pragma once

#include "lab/preload/shared_clock.h"
#include "lab/world/true_time.h"
#include "os/net/os_clock.h"

namespace lockstep::lab {

/// Reads the kernel's stamps on packets. A node distrusts a stamp on the least doubt, and takes the
/// time of reading instead; the lab cannot, since it reads late. Make one for each batch.
class StampReader {
 public:
  [[nodiscard]] LocalTime operator()(UtcTime stamp) const {
    return LocalTime{stamp.time_since_epoch() - offset_};
  }

 private:
  Duration offset_{date_over_oscillator([](clockid_t clock) {
    return (clock == CLOCK_REALTIME ? utc_now().time_since_epoch() : local_now().time_since_epoch())
        .count();
  })};
};

/// True time on one host: its own oscillator, which the nodes never see unskewed.
struct TrueClock {
  /// The start of measured time, and the true date then.
  LocalTime zero{};
  UtcTime date_at_zero{};

  /// A clock that reads `time` now.
  static TrueClock reading(TrueTime time) {
    return {local_now() - time.time_since_epoch(), utc_now() - time.time_since_epoch()};
  }

  [[nodiscard]] TrueTime now() const { return at(local_now()); }
  [[nodiscard]] TrueTime at(LocalTime time) const { return TrueTime{time - zero}; }
  [[nodiscard]] LocalTime local(TrueTime time) const { return zero + time.time_since_epoch(); }
  [[nodiscard]] UtcTime date(TrueTime time) const { return date_at_zero + time.time_since_epoch(); }
};

}  // namespace lockstep::lab
