#pragma once

#include <deque>

#include "core/feed/symbol.h"
#include "core/pull/rate_meter.h"
#include "core/pull/recent_extreme.h"

namespace lockstep {

/// Follows the feed's packets over one path: which are lost, as against merely overtaken, and how
/// long they take.
class Arrivals {
 public:
  /// What has come since the last step was taken.
  struct Step {
    double sent = 0;
    double received = 0;
    double wire_bytes = 0;
    /// How much longer than usual its packets took: on average, and at most.
    Duration queue{};
    Duration longest_queue{};

    [[nodiscard]] double loss() const { return std::max(0.0, 1 - (received / sent)); }
  };

  void add(LocalTime arrived, Low24 link_number, size_t message_bytes, Duration transit);
  [[nodiscard]] double sent_in_step() const { return step_.sent; }
  /// `probe_transit` stands for the usual one until the feed's own packets have shown it.
  Step take_step(LocalTime now, Duration probe_transit);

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
  Duration transit_sum_{};
  Duration longest_in_step_{};
  RecentMost<Duration> longest_transit_{1s};
  /// Of whole steps' means, so that jitter is not taken for a queue.
  RecentLeast<Duration> usual_transit_{20s};
  double packets_measured_ = 0;
  double recent_loss_ = 0;
  double steady_loss_ = 0;
};

}  // namespace lockstep
