#pragma once

#include <deque>
#include <thread>

#include "lab/check/sighting.h"
#include "lab/real/poller.h"
#include "lab/real/rtp_merge.h"
#include "lab/real/true_clock.h"
#include "os/net/udp_receiver.h"

namespace lockstep::lab {

/// Stands where decoders would, and reports each frame with the kernel's stamps on its packets.
class Taps {
 public:
  /// All are called on a thread of this object's, with a place in `addresses`.
  struct Listener {
    std::function<void(size_t, const Sighting&)> on_frame;
    /// Optional.
    std::function<void(size_t, ByteView)> on_bytes;
    /// With a pair's first place: what its merge gives, and each datagram in which its legs differ.
    std::function<void(size_t, const Sighting&)> on_merged_frame;
    std::function<void(size_t, TrueTime, std::uint16_t number)> on_difference;
  };
  /// Two places that take RTP, as the legs of one stream.
  using Pair = std::pair<size_t, size_t>;

  Taps(const std::vector<Address>& addresses, const TrueClock& clock, Listener listener,
       const std::vector<Pair>& pairs = {});

  /// Reads what is left, and reports each tap's last frame.
  void finish();
  [[nodiscard]] std::uint64_t overflows() const;

 private:
  struct Merge {
    Merge(size_t place, const Listener& listener)
        : cutter(std::bind_front(listener.on_merged_frame, place)),
          legs(std::bind_front(&FrameCutter::add, &cutter),
               std::bind_front(listener.on_difference, place)) {}

    FrameCutter cutter;
    RtpMerge legs;
  };
  struct Tap {
    Tap(size_t place, const Address& address, const Listener& listener)
        : index(place), socket(address), cutter(std::bind_front(listener.on_frame, place)) {}

    size_t index;
    UdpSocket socket;
    UdpReceiver receiver{socket};
    FrameCutter cutter;
    Merge* merge = nullptr;
  };

  void work(const std::stop_token& stop);
  void read();

  TrueClock clock_;
  Listener listener_;
  std::deque<Merge> merges_;
  std::deque<Tap> taps_;
  Poller<Tap> poller_;
  std::jthread thread_;
};

}  // namespace lockstep::lab
