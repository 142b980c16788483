#pragma once

// What a server's turns and its sending thread have to do, and what follows from that.

#include <algorithm>
#include <utility>

#include "core/base/time.h"

namespace lockstep {

class SendingLoad {
 public:
  /// `length` is a turn's by the clock, and `own` the part of it in which the host's thread ran.
  /// `sending` is what the sending thread has worked since the last turn.
  ///
  /// A server can carry what the busier of the two threads can. So this returns what to add to
  /// `own`, for the sum over many turns to be that thread's time.
  Duration note_turn(LocalTime now, Duration length, Duration own, Duration sending) {
    work_ += length + sending;
    if (now >= sample_began_ + kSampleLasts) {
      const double share = to_seconds(std::exchange(work_, {})) /
                           to_seconds(now - std::exchange(sample_began_, now));
      needs_thread_ = share > (needs_thread_ ? kCalmShare : kPressedShare);
    }
    const Duration lead = senders_lead_ + sending - own;
    senders_lead_ = std::clamp<Duration>(lead, -kSampleLasts, 0ns);
    return std::max<Duration>(lead, 0ns);
  }

  /// Whether the host's thread would be short of time if it did the sending too.
  [[nodiscard]] bool needs_thread() const { return needs_thread_; }

 private:
  static constexpr Duration kSampleLasts = 100ms;
  static constexpr double kPressedShare = 0.6;
  static constexpr double kCalmShare = 0.5;

  LocalTime sample_began_ = kLongAgo;
  Duration work_{};
  /// Never positive. It lets a batch that is sent during the next turn count against its own.
  Duration senders_lead_{};
  bool needs_thread_ = false;
};

}  // namespace lockstep
