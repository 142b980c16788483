#pragma once

// Measures a path while all is well. Packets that leave a supplier together come out of the
// narrowest place on their way one after another, as far apart as it takes to carry one there.
// Other flows can only part them further, so the closest pairs give that place's rate.

#include <algorithm>
#include <array>
#include <deque>
#include <optional>
#include <ranges>
#include <span>

#include "core/feed/messages.h"

namespace lockstep {

/// Picks out those of one supplier's packets that left right behind another.
class PairFinder {
 public:
  /// The time between the two.
  std::optional<Duration> add(LocalTime arrived, SendStamp sent) {
    const bool is_pair = std::exchange(last_sent_, sent) == sent;
    const Duration gap = arrived - std::exchange(last_at_, arrived);
    return is_pair && gap >= 0ns ? std::optional(gap) : std::nullopt;
  }

 private:
  std::optional<SendStamp> last_sent_;
  LocalTime last_at_ = kLongAgo;
};

class LineGauge {
 public:
  /// `bytes` are those of the pair's second packet, on the wire.
  void add(LocalTime arrived, Duration gap, size_t bytes) {
    if (bytes < kLeastBytes) return;
    pairs_.push_back({arrived, to_seconds(gap) / static_cast<double>(8 * bytes)});
    while (pairs_.size() > kMostPairs || pairs_.front().at + kMemory < arrived) pairs_.pop_front();
  }

  /// By the pairs that have come `since`. Infinite if they have no time between them.
  [[nodiscard]] std::optional<double> bps(LocalTime since = kLongAgo) const {
    const std::ranges::subrange pairs(std::ranges::lower_bound(pairs_, since, {}, &Pair::at),
                                      pairs_.end());
    if (pairs.size() < kPairsForEachClose) return std::nullopt;
    std::array<double, kMostPairs> room{};
    const std::span times = std::span(room).first(pairs.size());
    std::ranges::transform(pairs, times.begin(), &Pair::seconds_a_bit);
    std::ranges::sort(times);
    const double close = times[(times.size() - (kPairsForEachClose / 2)) / kPairsForEachClose];
    const auto first = std::ranges::lower_bound(times, close / kAlike);
    return 1 / first[(std::ranges::upper_bound(times, close * kAlike) - first - 1) / 2];
  }

  /// What a line carried before this says nothing of it now.
  static constexpr Duration kMemory = 2s;

 private:
  /// Jitter parts half of all pairs, so it takes this many to be sure of a close one. The very
  /// closest of many are passed over, since a late stamp on its first packet shortens a pair.
  static constexpr size_t kPairsForEachClose = 8;
  static constexpr size_t kMostPairs = 32;
  /// Stamps err both ways, so the median counts of the pairs that no other packet has come between.
  static constexpr double kAlike = 1.7;
  /// A smaller packet's time is mostly that of framing which cannot be seen from here.
  static constexpr size_t kLeastBytes = 550;

  struct Pair {
    LocalTime at;
    double seconds_a_bit = 0;
  };

  std::deque<Pair> pairs_;
};

}  // namespace lockstep
