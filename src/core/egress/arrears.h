// An SRT receiver acknowledges packets in order, and passes a hole only when it is repaired or when
// the packets' time has come. So its acknowledgements do not say what it gave up, but their timing
// does: a frame is not known to have arrived if the receiver asked for repairs and had still not
// acknowledged it when it fell due (journal/bugs/starved-srt-receiver-billed-as-played.md).
#pragma once

#include <deque>
#include <vector>

#include "core/base/time.h"

namespace lockstep {

/// What one receiver has yet to acknowledge.
class Arrears {
 public:
  /// An acknowledgement that is seen from `due` on may be of packets that were given up.
  void add(LocalTime now, size_t packets, LocalTime due) {
    packets_ += packets;
    sent_.push_back({now, due, packets_});
  }

  /// The newest `unacknowledged` packets are still open, and the receiver `has_asked` for repairs
  /// since the last call. Returns when each send was made that it is now taken to have lost.
  std::vector<LocalTime> review(LocalTime now, size_t unacknowledged, bool has_asked) {
    if (has_asked) asked_at_ = now;
    std::vector<LocalTime> lost;
    for (; !sent_.empty(); sent_.pop_front()) {
      const Sent& sent = sent_.front();
      if (now < sent.due && sent.end + unacknowledged > packets_) break;
      // Without a request, it may be only the acknowledgement that is lost or late.
      if (now >= sent.due && asked_at_ > sent.at) lost.push_back(sent.at);
    }
    return lost;
  }

  /// The last moment at which review() can still clear a send that would otherwise count as lost.
  [[nodiscard]] LocalTime next_review(LocalTime now) const {
    for (const Sent& sent : sent_) {
      if (asked_at_ <= sent.at) break;
      if (sent.due - kTimeToWake > now) return sent.due - kTimeToWake;
    }
    return kNever;
  }

 private:
  static constexpr Duration kTimeToWake = 1ms;

  struct Sent {
    LocalTime at;
    LocalTime due;
    /// How many packets had been sent after it.
    std::uint64_t end = 0;
  };

  std::deque<Sent> sent_;
  std::uint64_t packets_ = 0;
  LocalTime asked_at_ = kLongAgo;
};

}  // namespace lockstep
