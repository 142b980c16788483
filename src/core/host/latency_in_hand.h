#pragma once

#include <map>

#include "core/base/time.h"

namespace lockstep {

/// The longest latency of the frames that a host holds. Those that were signed before the latency
/// was shortened keep theirs.
class LatencyInHand {
 public:
  /// `newest` is the latency that the source signs now.
  Duration update(LocalTime now, Duration newest) {
    gone_at_[newest] = now + newest + kTimeToLeave;
    std::erase_if(gone_at_, [now](const auto& entry) { return entry.second < now; });
    return gone_at_.rbegin()->first;
  }

 private:
  /// The last such frame is signed between two updates, and has yet to be written when it is due.
  static constexpr Duration kTimeToLeave = 500ms;

  /// By latency.
  std::map<Duration, LocalTime> gone_at_;
};

}  // namespace lockstep
