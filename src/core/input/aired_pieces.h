#pragma once

// Where a stream goes on without pictures, only its other tracks can show how far a leg has come.
// This keeps the heads of the PES packets that have lately gone on air.

#include <deque>
#include <unordered_set>

#include "core/ledger/ledger.h"

namespace lockstep::io {

class AiredPieces {
 public:
  void add(LocalTime now, ByteView bytes) {
    forget_old(now);
    for_each_head(bytes, [&](std::uint64_t head) {
      if (heads_.insert(head).second) order_.emplace_back(now, head);
    });
  }

  /// Whether the last PES packet that begins in those bytes has aired. Nothing if none begins.
  std::optional<bool> has(LocalTime now, ByteView bytes) {
    forget_old(now);
    std::optional<bool> found;
    for_each_head(bytes, [&](std::uint64_t head) { found = heads_.contains(head); });
    return found;
  }

 private:
  static constexpr size_t kMost = 65'536;

  static void for_each_head(ByteView bytes, const auto& visit) {
    if (!ts::is_whole_packets(bytes)) return;
    ts::for_each_packet(bytes, [&](const ts::Packet& packet) {
      if (packet.starts_unit() &&
          (packet.scrambled() || ts::pes_start(packet).value_or(ts::PesStart{}).dts))
        visit(head_hash(packet) + packet.pid());
    });
  }

  void forget_old(LocalTime now) {
    for (;
         order_.size() > kMost || (!order_.empty() && order_.front().first < now - Ledger::kMemory);
         order_.pop_front())
      heads_.erase(order_.front().second);
  }

  std::deque<std::pair<LocalTime, std::uint64_t>> order_;
  std::unordered_set<std::uint64_t> heads_;
};

}  // namespace lockstep::io
