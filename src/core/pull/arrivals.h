#pragma once

#include <deque>

#include "core/feed/symbol.h"
#include "core/pull/line_gauge.h"
#include "core/pull/rate_meter.h"
#include "core/pull/recent_extreme.h"

namespace lockstep {

/// Follows the feed's packets over one path: which are lost, as against merely overtaken, and how
/// long they take.
class Arrivals {
 public:
  /// What one packet tells of the line that it came by.
  struct Packet {
    size_t wire_bytes = 0;
    /// It and those that were lost just before it, or none if it was overtaken.
    int sent = 0;
    /// When the one before those came.
    LocalTime previous_at = kLongAgo;
    /// How much longer than usual it took.
    Duration queue{};
    /// If it left right behind another: how long after that it came.
    std::optional<Duration> pair_gap;
  };

  Packet add(LocalTime arrived, Low24 link_number, size_t message_bytes, Duration transit);
  [[nodiscard]] double sent_in_step() const { return step_.sent; }
  /// Brings the figures below up to date. `probe_transit` stands for the usual one until the feed's
  /// own packets have shown it.
  void take_step(LocalTime now, Duration probe_transit);

  /// Every packet up to this one has arrived, or is later than reordering on this path explains.
  [[nodiscard]] LinkNumber settled(LocalTime now) const;
  /// When the latest loss is, or will be, settled.
  [[nodiscard]] LocalTime last_loss_at() const { return last_gap_at_ + reordering_; }
  [[nodiscard]] LocalTime last_at() const { return last_at_; }
  /// When packets last came again after the path had been dark.
  [[nodiscard]] LocalTime last_outage_at() const { return last_outage_at_; }

  /// Over the last few tenths of a second.
  [[nodiscard]] double recent_loss() const { return recent_loss_; }
  /// Over the last few seconds.
  [[nodiscard]] double steady_loss() const { return steady_loss_; }
  /// How much longer than usual the packets of the last step took.
  [[nodiscard]] Duration queue() const { return queue_; }
  /// Of the last second or two.
  [[nodiscard]] std::optional<Duration> longest_transit(LocalTime now) const {
    return longest_transit_.get(now);
  }
  /// On the wire.
  [[nodiscard]] const RateMeter& rate() const { return rate_; }

 private:
  /// What has come since the last step was taken.
  struct Step {
    double sent = 0;
    double received = 0;
    Duration transit_sum{};
  };
  struct Gap {
    LinkNumber first;
    LinkNumber end;
    LocalTime noticed;
  };

  LinkNumber highest_ = kFirstCount;
  std::deque<Gap> gaps_;
  LocalTime last_gap_at_ = kLongAgo;
  LocalTime last_at_ = kLongAgo;
  LocalTime last_outage_at_ = kLongAgo;
  Duration reordering_{};
  Duration queue_{};
  RateMeter rate_;
  Step step_;
  RecentMost<Duration> longest_transit_{1s};
  /// Of whole steps' means, so that jitter is not taken for a queue.
  RecentLeast<Duration> usual_transit_{20s};
  double packets_measured_ = 0;
  double recent_loss_ = 0;
  double steady_loss_ = 0;
};

}  // namespace lockstep
