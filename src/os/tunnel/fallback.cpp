#include "os/tunnel/fallback.h"

#include <algorithm>

namespace lockstep {

bool TcpFallback::goes_by_tunnel(LocalTime now) {
  if (!is_in_use_) {
    unanswered_since_ = std::min(unanswered_since_, now);
    if (now < unanswered_since_ + kAfterSilence) return false;
    is_in_use_ = true;
    hold_ =
        now < returned_at_ + kSteadyAfter ? std::clamp<Duration>(2 * hold_, 15s, kLongestHold) : 0s;
    held_until_ = now + hold_;
    between_tries_ = kFirstBetweenTries;
    try_at_ = now + between_tries_;
  }
  // Tunnels that bring nothing must not keep the edge from UDP after an ordinary outage.
  // By chance, since strict turns could give one server all of one way.
  if (!do_tunnels_work(now)) return random_.chance(0.5);
  if (now < try_at_ || is_held(now)) return true;
  between_tries_ = std::min(2 * between_tries_, kLongestBetweenTries);
  try_at_ = now + between_tries_;
  return false;
}

void TcpFallback::note_heard_by_udp(LocalTime now) {
  unanswered_since_ = kNever;
  if (!is_in_use_ || is_held(now)) return;
  is_in_use_ = false;
  returned_at_ = now;
}

}  // namespace lockstep
