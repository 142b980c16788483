#pragma once

#include <deque>

#include "core/feed/stream.h"

namespace lockstep {

/// How fast the leader's stream has been reaching a follower.
class Inflow {
 public:
  void note(LocalTime now, const Stream& stream) {
    if (std::exchange(epoch_, stream.epoch()) != epoch_) counts_.clear();
    counts_.push_back({now, stream.stored()});
    while (counts_.front().at < now - kKeptFor) counts_.pop_front();
    symbols_per_second_ = stream.signed_epoch().beacon.body.bits_per_second / 8.0 /
                          static_cast<double>(stream.symbol_bytes());
  }

  /// Whether under `share` of the feed's usual rate has come in the last `span`.
  [[nodiscard]] bool is_under(double share, Duration span) const {
    if (counts_.empty()) return true;
    const Count& last = counts_.back();
    const auto after = std::ranges::upper_bound(counts_, last.at - span, {}, &Count::at);
    const Count& first = after == counts_.begin() ? *after : *std::prev(after);
    return static_cast<double>(last.stored - first.stored) <
           share * symbols_per_second_ * to_seconds(span);
  }

 private:
  static constexpr Duration kKeptFor = 1s;

  struct Count {
    LocalTime at;
    std::uint64_t stored;
  };

  Epoch epoch_ = 0;
  double symbols_per_second_ = 0;
  std::deque<Count> counts_;
};

}  // namespace lockstep
