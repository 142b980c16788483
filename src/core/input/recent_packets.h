#pragma once

// A slow path may bring copies of RTP packets for seconds, also after their sender has begun to
// count afresh. So a copy is known by all that it holds, and not by where its number falls.

#include <algorithm>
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
    while (!order_.empty() &&
           (order_.front().place + kMost < place_ || order_.front().arrived < now - memory_)) {
      hashes_.erase(order_.front().hash);
      order_.pop_front();
    }
    const size_t hash = ts::hash_of(packet.payload) ^ (std::uint64_t{packet.stamp} << 32U) ^
                        (std::uint64_t{packet.source} << 16U) ^ packet.sequence;
    if (!hashes_.insert(hash).second) return true;
    // Lost packets use up numbers too.
    const auto ahead = static_cast<std::int16_t>(packet.sequence - newest_);
    if (ahead > 0 || order_.empty()) newest_ = packet.sequence;
    place_ += std::max<int>(ahead, 1);
    order_.push_back({now, place_, hash});
    return false;
  }

 private:
  struct Seen {
    LocalTime arrived;
    size_t place;
    size_t hash;
  };

  Duration memory_;
  size_t place_ = 0;
  std::uint16_t newest_ = 0;
  std::deque<Seen> order_;
  std::unordered_set<size_t> hashes_;
};

}  // namespace lockstep::io
