#pragma once

// Decides whether an edge's datagrams go by UDP or through its tunnels. It has no clock or socket.
//
// One server's silence is that server's fault, so the tunnels are used only while none that has one
// answers by UDP. A datagram still goes by UDP now and then. A server challenges it as it would a
// peer's new address, and that challenge shows that UDP passes both ways again.

#include "core/base/random.h"
#include "core/base/time.h"

namespace lockstep {

class TcpFallback {
 public:
  /// Longer than the dropouts that a set rides out, during which TCP is no better.
  static constexpr Duration kAfterSilence = 2s;
  static constexpr Duration kLongestBetweenTries = 5s;

  TcpFallback() = default;
  /// For a program that takes over from one whose tunnels worked until `now`.
  explicit TcpFallback(LocalTime now)
      : is_in_use_(true), heard_by_tunnel_at_(now), try_at_(now + kLongestBetweenTries) {}

  // These are about a server that has a tunnel.
  bool goes_by_tunnel(LocalTime now);
  void note_heard_by_udp(LocalTime now);
  void note_heard_by_tunnel(LocalTime now) { heard_by_tunnel_at_ = now; }

  [[nodiscard]] bool is_in_use() const { return is_in_use_; }
  [[nodiscard]] bool do_tunnels_work(LocalTime now) const {
    return now < heard_by_tunnel_at_ + kAfterSilence;
  }

 private:
  static constexpr Duration kFirstBetweenTries = 250ms;
  /// UDP that fails again within this is unsteady, and each failure costs frames.
  static constexpr Duration kSteadyAfter = 1min;
  static constexpr Duration kLongestHold = 10min;

  [[nodiscard]] bool is_held(LocalTime now) const {
    return now < held_until_ && do_tunnels_work(now);
  }

  bool is_in_use_ = false;
  Random random_{0};
  LocalTime heard_by_tunnel_at_ = kLongAgo;
  LocalTime unanswered_since_ = kNever;
  LocalTime returned_at_ = kLongAgo;
  /// UDP is not tried for so long after it has failed, as long as the tunnels work.
  Duration hold_{};
  LocalTime held_until_ = kLongAgo;
  LocalTime try_at_ = kLongAgo;
  Duration between_tries_ = kFirstBetweenTries;
};

}  // namespace lockstep
