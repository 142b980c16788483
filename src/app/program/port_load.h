#pragma once

// What a host's turns and its port's threads have to do, and what follows from that.

#include <algorithm>
#include <utility>

#include "core/base/time.h"

namespace lockstep {

class PortLoad {
 public:
  /// `work` is a turn's length, and what the port's threads have worked since the last turn.
  void note_turn(LocalTime now, Duration work) {
    work_ += work;
    if (now < sample_began_ + kSampleLasts) return;
    const double share =
        to_seconds(std::exchange(work_, {})) / to_seconds(now - std::exchange(sample_began_, now));
    needs_threads_ = share > (needs_threads_ ? kCalmShare : kPressedShare);
  }
  /// Whether the host's thread would be short of time if it did the port's work too.
  [[nodiscard]] bool needs_threads() const { return needs_threads_; }

  /// A server can carry what the busier of the host's thread and the sending one can. Given what
  /// each has worked since the last call, this returns what to add to `own`, for the sum over many
  /// turns to be the busier's time.
  Duration senders_excess(Duration own, Duration sending) {
    const Duration lead = senders_lead_ + sending - own;
    senders_lead_ = std::clamp<Duration>(lead, -kSampleLasts, 0ns);
    return std::max<Duration>(lead, 0ns);
  }

 private:
  static constexpr Duration kSampleLasts = 100ms;
  static constexpr double kPressedShare = 0.6;
  static constexpr double kCalmShare = 0.5;

  LocalTime sample_began_ = kLongAgo;
  Duration work_{};
  /// Never positive. It lets a batch that is sent during the next turn count against its own.
  Duration senders_lead_{};
  bool needs_threads_ = false;
};

}  // namespace lockstep
