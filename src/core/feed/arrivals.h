#pragma once

#include <deque>

#include "core/feed/rate_meter.h"
#include "core/feed/symbol.h"

namespace lockstep {

/// Follows the link numbers from one parent: which packets are lost, as against merely overtaken.
class Arrivals {
 public:
  /// Returns whether it is the newest so far.
  bool add(LocalTime now, std::uint32_t link_number, size_t message_bytes);
  /// Drops the loss figures if nothing has come for seconds.
  void forget_stale_loss(LocalTime now);

  /// Every packet up to this one has arrived, or is later than reordering on this link explains.
  [[nodiscard]] LinkNumber settled(LocalTime now) const;
  /// When the latest loss is, or will be, settled.
  [[nodiscard]] LocalTime last_loss_at() const { return last_gap_at_ + reordering_; }

  /// Over the last few tenths of a second.
  [[nodiscard]] double recent_loss() const { return recent_loss_; }
  /// Over the last few seconds.
  [[nodiscard]] double steady_loss() const { return steady_loss_; }

  /// On the wire.
  [[nodiscard]] const RateMeter& rate() const { return rate_; }

  struct Totals {
    std::uint64_t sent = 0;
    std::uint64_t received = 0;
    std::uint64_t wire_bytes = 0;
  };
  [[nodiscard]] const Totals& totals() const { return totals_; }

 private:
  struct Gap {
    LinkNumber first;
    LinkNumber end;
    LocalTime noticed;
  };

  void measure_loss(LocalTime now);

  LinkNumber highest_ = kFirstCount;
  std::deque<Gap> gaps_;
  LocalTime last_gap_at_ = kLongAgo;
  LocalTime heard_at_ = kLongAgo;
  Duration reordering_{};
  RateMeter rate_;
  Totals totals_;
  Totals measured_;
  LocalTime measured_at_ = kLongAgo;
  double recent_loss_ = 0;
  double steady_loss_ = 0;
};

}  // namespace lockstep
