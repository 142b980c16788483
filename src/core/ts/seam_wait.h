#pragma once

// A new sender may go on with the last one's stream after a skip in the stamps. If every counter
// fits, the encoder has only paused. But the video's fits one loss in 16 too, and those of the
// tables and the sound come later. A picture's number depends on the answer, so it waits for them.

#include <algorithm>
#include <vector>

#include "core/ts/counter.h"

namespace lockstep::ts {

class SeamWait {
 public:
  struct Datagram {
    LocalTime arrived;
    Bytes bytes;
    Duration doubt;
  };

  /// `counters` are where the last sender left them. The wait ends with the `slack`.
  SeamWait(LocalTime now, Duration slack, const PacketCounters& counters)
      : ends_at_(now + std::min(kLongest, slack)), counters_(counters) {}

  void add(LocalTime arrived, ByteView bytes, Duration doubt) {
    held_.push_back({arrived, {bytes.begin(), bytes.end()}, doubt});
    held_bytes_ += bytes.size();
    if (!is_whole_packets(bytes) || held_bytes_ > kMostBytes) ends_at_ = kLongAgo;
    for_each_packet(bytes, [this](const Packet& packet) {
      if (ends_at_ == kLongAgo) return;
      // A break within the new sender's own packets is a later loss, and spoils what follows it.
      if (!counters_.is_followed_by(packet)) {
        shows_loss_ = !since_seam_.knows(packet.pid());
        ends_at_ = kLongAgo;
      }
      counters_.note(packet);
      since_seam_.note(packet);
    });
  }

  [[nodiscard]] LocalTime ends_at() const { return ends_at_; }
  [[nodiscard]] bool shows_loss() const { return shows_loss_; }
  [[nodiscard]] const std::vector<Datagram>& held() const { return held_; }

 private:
  /// Encoders repeat their tables with the first picture after 100 ms.
  static constexpr Duration kLongest = 150ms;
  static constexpr size_t kMostBytes = size_t{8} << 20U;

  LocalTime ends_at_;
  PacketCounters counters_;
  PacketCounters since_seam_;
  bool shows_loss_ = false;
  std::vector<Datagram> held_;
  size_t held_bytes_ = 0;
};

}  // namespace lockstep::ts
