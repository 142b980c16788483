#pragma once

// A receiver of two RTP legs, as in SMPTE ST 2022-7: it keeps the first copy of each sequence
// number, and hands them on in order. Real ones never look at the second copy. This one compares
// the two, since a difference is a fault that would show only on the day that one leg fails.

#include <deque>
#include <functional>

#include "core/base/bytes.h"
#include "lab/world/true_time.h"

namespace lockstep::lab {

/// What follows the header; nothing if `datagram` is too short to have one.
ByteView rtp_payload(ByteView datagram);

class RtpMerge {
 public:
  /// How far apart the legs may be: the standard's class B.
  static constexpr Duration kHold = 50ms;

  /// `on_payload` gets each datagram's payload, with the time of its first copy.
  RtpMerge(std::function<void(TrueTime, ByteView)> on_payload,
           std::function<void(TrueTime, std::uint16_t number)> on_difference);

  /// From either leg.
  void add(TrueTime now, ByteView datagram);
  /// Hands on what has waited kHold. Everything that came before `now` must have been added.
  void advance(TrueTime now);

 private:
  struct Held {
    TrueTime arrived;
    std::uint16_t number;
    Bytes datagram;
  };

  std::function<void(TrueTime, ByteView)> on_payload_;
  std::function<void(TrueTime, std::uint16_t)> on_difference_;
  std::deque<Held> held_;
};

}  // namespace lockstep::lab
