#pragma once

// Measures a path while all is well. Packets that leave a supplier together come out of the
// narrowest place on their way one after another, as far apart as it takes to carry one there.
// Other flows can only part them further, so the closest pairs give that place's rate.

#include <algorithm>
#include <deque>
#include <optional>

#include "core/feed/messages.h"

namespace lockstep {

class LineGauge {
 public:
  /// For each of the feed's packets. `bytes` are those on the wire.
  void add(LocalTime arrived, const DataHead& head, size_t bytes) {
    const DataHead before = std::exchange(last_head_, head);
    const Duration gap = arrived - std::exchange(last_at_, arrived);
    if (head.sent != before.sent || head.link_number != before.link_number.next()) return;
    if (bytes < kLeastBytes || gap < 0ns) return;
    pairs_.push_back({arrived, gap / static_cast<double>(8 * bytes)});
    while (pairs_.size() > kMostPairs || pairs_.front().at + kMemory < arrived) pairs_.pop_front();
  }

  /// Infinite if packets arrive with no time between them.
  [[nodiscard]] std::optional<double> bps() const {
    if (pairs_.size() < kPairsForEachClose) return std::nullopt;
    std::array<Pair, kMostPairs / kPairsForEachClose> closest{};
    std::ranges::partial_sort_copy(pairs_, closest, {}, &Pair::time_a_bit, &Pair::time_a_bit);
    return 1 / closest.at((pairs_.size() - (kPairsForEachClose / 2)) / kPairsForEachClose)
                   .time_a_bit.count();
  }
  [[nodiscard]] LocalTime measured_at() const {
    return pairs_.empty() ? kLongAgo : pairs_.back().at;
  }

  /// What a line carried before this says nothing of it now.
  static constexpr Duration kMemory = 2s;

 private:
  /// Jitter parts half of all pairs, so it takes this many to be sure of a close one. The very
  /// closest of many are passed over, since a late stamp on its first packet shortens a pair.
  static constexpr size_t kPairsForEachClose = 8;
  static constexpr size_t kMostPairs = 32;
  /// A smaller packet's time is mostly that of framing which cannot be seen from here.
  static constexpr size_t kLeastBytes = 550;

  struct Pair {
    LocalTime at;
    std::chrono::duration<double> time_a_bit{};
  };

  std::deque<Pair> pairs_;
  DataHead last_head_;
  LocalTime last_at_ = kLongAgo;
};

}  // namespace lockstep
