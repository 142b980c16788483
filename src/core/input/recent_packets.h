#pragma once

// A slow path may bring copies of RTP packets for seconds, also after their sender has begun to
// count afresh. So a copy is known by all that it holds, and not by where its number falls.

#include <deque>
#include <unordered_set>

#include "core/input/rtp.h"
#include "core/ts/packet.h"

namespace lockstep::io {

class RecentPackets {
 public:
  /// Short of all numbers, so that one count never holds two packets that are alike.
  static constexpr size_t kMost = 60'000;

  explicit RecentPackets(Duration memory) : memory_(memory) {}

  /// Remembers the packet, and returns whether it has come before.
  bool is_copy(LocalTime now, const RtpPacket& packet) {
    while (!order_.empty() && (order_.size() > kMost || order_.front().first < now - memory_)) {
      hashes_.erase(order_.front().second);
      order_.pop_front();
    }
    const size_t hash = ts::hash_of(packet.payload) ^ (std::uint64_t{packet.stamp} << 32U) ^
                        (std::uint64_t{packet.source} << 16U) ^ packet.sequence;
    if (!hashes_.insert(hash).second) return true;
    order_.emplace_back(now, hash);
    return false;
  }

 private:
  Duration memory_;
  std::deque<std::pair<LocalTime, size_t>> order_;
  std::unordered_set<size_t> hashes_;
};

}  // namespace lockstep::io
