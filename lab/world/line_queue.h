#pragma once

// One direction of an internet line: its rate, and what happens to packets that exceed it.

#include <optional>

#include "lab/world/scenario.h"

namespace lockstep::lab {

/// A line's rate as time passes. A varying one takes a random walk between its limits, in steps
/// that are even in the logarithm, so that it halves as readily as it doubles.
class LineRate {
 public:
  LineRate(const LineLimit& limit, TrueTime begin, Random random);

  /// A time before the last one asked for gets the last one's rate.
  double bps_at(TrueTime now);

 private:
  Range mbps_;
  Duration step_;
  Random random_;
  TrueTime next_step_;
  /// From 0 at the lowest rate to 1 at the highest.
  double place_ = 0.5;
  double bps_ = 0;
};

/// A token bucket behind a queue that drops at its tail; or a policer, which drops the same packets
/// and delays none.
class LineQueue {
 public:
  /// Packets that are queued already keep their places.
  void set_limit(const LineLimit& limit, const LineRate& rate);
  void lift_limit() { rate_.reset(); }

  /// When the packet has passed, or nothing if it is dropped.
  std::optional<TrueTime> pass(TrueTime now, size_t ip_bytes);

 private:
  LineLimit limit_;
  std::optional<LineRate> rate_;
  /// How long the bucket takes to fill, at the lowest rate.
  Duration bucket_{};
  /// When the queue will be empty and the bucket full.
  TrueTime free_at_ = kNodesStart;
};

/// What Lockstep offered to one direction of a throttled line, downloads aside. IP bytes.
struct Offered {
  std::uint64_t bytes = 0;
  std::uint64_t dropped_bytes = 0;
  std::uint64_t busiest_second_bytes = 0;

  void add(TrueTime now, size_t ip_bytes, bool dropped);

  std::int64_t second = 0;
  std::uint64_t second_bytes = 0;
};

}  // namespace lockstep::lab
