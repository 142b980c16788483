#pragma once

#include "core/base/time.h"

namespace lockstep {

/// A spell in which this process did not run.
struct Freeze {
  LocalTime began = kLongAgo;
  LocalTime ended = kLongAgo;
};

/// Finds a node's own freezes, so that its parts do not take them for the silence of others.
class FreezeWatch {
 public:
  /// A node that runs is advanced every 10 ms.
  static constexpr Duration kLongestRest = 60ms;

  explicit FreezeWatch(LocalTime now) : awake_at_(now) {}

  /// The node calls this first, each time that it is advanced.
  void note_awake(LocalTime now) {
    last_ = last(now);
    awake_at_ = now;
  }

  /// Takes `now`, because what piled up in a freeze is handled before the node is advanced.
  [[nodiscard]] Freeze last(LocalTime now) const {
    return now > awake_at_ + kLongestRest ? Freeze{awake_at_, now} : last_;
  }

 private:
  LocalTime awake_at_;
  Freeze last_;
};

}  // namespace lockstep
