#pragma once

// Each order has a receipt for all that has come so far. Two of them tell what became of the
// packets in between, however many orders were lost.

#include "core/fanout/deliveries.h"
#include "core/feed/messages.h"

namespace lockstep {

class Receipts {
 public:
  /// `arrived` is about `now`, in the time of the packets' stamps.
  std::optional<PathDelivery> read(LocalTime now, FeedTime arrived, NodeId peer,
                                   const Order& order) {
    const auto sent = static_cast<std::int32_t>(order.settled - settled_);
    if (sent == 0) return std::nullopt;
    settled_ = order.settled;
    const PathReceipt& receipt = order.receipt;
    const auto received =
        static_cast<std::uint16_t>(receipt.packets - std::exchange(packets_, receipt.packets));
    const LocalTime to = now - time_since(receipt.sent, arrived);
    LocalTime from = std::exchange(reported_until_, to);
    if (sent < 0 || received - kMostOvertaking > sent || to > now) return std::nullopt;
    if (to > from + kDropout + (2 * order.terms.gathering)) {
      // What was lost in a dropout says nothing of the line's rate.
      if (sent - received > kLostInAPause) return std::nullopt;
      from = to;
    }
    least_transit_ = std::min<Duration>(
        least_transit_ + (std::max(to - from, Duration{}) / kForgetting), receipt.transit);
    return PathDelivery{peer,       std::min(from, to), to,
                        1.0 * sent, 1.0 * received,     receipt.transit - least_transit_};
  }
  /// When the newest packet that it has reported left.
  [[nodiscard]] LocalTime reported_until() const { return reported_until_; }

 private:
  static constexpr Duration kDropout = 140ms;
  static constexpr int kLostInAPause = 5;
  /// Packets that have arrived beyond one that is not yet settled.
  static constexpr int kMostOvertaking = 256;
  /// Routes lengthen and clocks drift, so the least transit creeps up by 2 ms a second.
  static constexpr int kForgetting = 500;

  std::uint32_t settled_ = 0;
  std::uint16_t packets_ = 0;
  LocalTime reported_until_ = kLongAgo;
  Duration least_transit_ = 1min;
};

}  // namespace lockstep
