#pragma once

#include <optional>
#include <utility>

#include "core/fanout/token_bucket.h"

namespace lockstep {

/// In bytes or bits a second: more than any line carries.
inline constexpr double kUnlimited = 1e12;

/// Keeps all that a host sends, and not only the feeds, within a rate.
class RateCap {
 public:
  /// The rest is for clock error and the last packet of a turn.
  static constexpr double kShareUsed = 0.97;

  /// How many bytes may leave now. `bytes_sent` is a running total. The line stood idle while the
  /// host was `held_up`, so that time's allowance is kept, as far as a line's queue can take it.
  double allowance(LocalTime now, std::optional<double> bps, std::uint64_t bytes_sent,
                   Duration held_up = {}) {
    const std::uint64_t charged = std::exchange(bytes_charged_, bytes_sent);
    if (!bps) return kUnlimited;
    bucket_.spend(static_cast<double>(bytes_sent - charged));
    bucket_.refill(now, kShareUsed * *bps, std::min(kBurst + held_up, kLongestQueue));
    bucket_.forgive_debt_beyond(kLongestQueue);
    return bucket_.bytes();
  }

 private:
  static constexpr Duration kBurst = 10ms;
  /// What was sent beyond the rate longer ago than this has left the line, one way or the other.
  static constexpr Duration kLongestQueue = 50ms;

  TokenBucket bucket_;
  std::uint64_t bytes_charged_ = 0;
};

}  // namespace lockstep
