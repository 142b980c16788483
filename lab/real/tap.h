#pragma once

#include <deque>
#include <thread>

#include "lab/check/sighting.h"
#include "lab/real/poller.h"
#include "lab/real/true_clock.h"
#include "os/net/udp_receiver.h"

namespace lockstep::lab {

/// Stands where decoders would, and reports each frame with the kernel's stamps on its packets.
class Taps {
 public:
  /// Both are called on a thread of this object's, with a place in `addresses`.
  struct Listener {
    std::function<void(size_t, const Sighting&)> on_frame;
    /// Optional.
    std::function<void(size_t, ByteView)> on_bytes;
  };

  Taps(const std::vector<Address>& addresses, const TrueClock& clock, Listener listener);

  /// Reads what is left, and reports each tap's last frame.
  void finish();
  [[nodiscard]] std::uint64_t overflows() const;

 private:
  struct Tap {
    Tap(size_t place, const Address& address, const Listener& listener)
        : index(place), socket(address), cutter(std::bind_front(listener.on_frame, place)) {}

    size_t index;
    UdpSocket socket;
    UdpReceiver receiver{socket};
    FrameCutter cutter;
  };

  void work(const std::stop_token& stop);
  void read();

  TrueClock clock_;
  Listener listener_;
  std::deque<Tap> taps_;
  Poller<Tap> poller_;
  std::jthread thread_;
};

}  // namespace lockstep::lab
