#pragma once

// Finds out how much one of this node's lines carries.
//
// The gaps between packets show that long before the line is needed (line_gauge.h). But a policer
// leaves no gaps, and a network card may hide them, so a line is also watched for being full. Loss
// alone proves nothing: a burst takes 30% of packets at any rate, and slowing down would only add
// to the harm. A line is full when loss comes with a queue, or when a
// loss worse than any burst goes on. Its capacity is then the most that it has lately delivered,
// and the figure rises whenever more comes through.
//
// A limit that starves the node also stops the traffic that could refute it. So it goes as soon as
// the gaps show that the line has widened, and it ages whether or not packets come.
//
// The narrow place may as well be at the server's end. So a limit that would starve the node binds
// only the path on which it was seen, until another server's packets meet it too.

#include <cmath>

#include "core/link/line.h"
#include "core/pull/arrivals.h"

namespace lockstep {

/// What probes, offers and the clock take of a line's rate.
inline constexpr double kOtherTrafficBps = 120e3;

class LineCapacity {
 public:
  struct Limit {
    double bps = 0;
    /// Set while it has been seen on one path alone, and so may lie anywhere along that.
    std::optional<Path> only_path;
  };

  /// A tenth of a second or so on the line. Its loss and queue are the least of any busy path's,
  /// since trouble that one path has and another lacks is not the line's.
  struct Step {
    Arrivals::Step traffic;
    Duration length{};
    Duration round_trip{};
    /// The only path that was busy, unless several were or the line leads to no other server.
    std::optional<Path> only_path;
    std::optional<Limit> gauged;

    [[nodiscard]] double bps() const { return 8 * traffic.wire_bytes / to_seconds(length); }
  };

  void observe(LocalTime now, const Step& step, double feed_bps);
  /// For a step with too few packets to tell of loss. A low limit allows no other kind, so these
  /// must be able to lift it.
  void observe_trickle(LocalTime now, const Step& step, double feed_bps);

  /// The most that suppliers should send together, if the line has shown a limit.
  [[nodiscard]] std::optional<double> limit(double feed_bps, bool is_catching_up = false) const;
  /// Whether other traffic keeps a queue on it.
  [[nodiscard]] bool is_crowded() const { return crowded_ > 0.25; }
  [[nodiscard]] std::optional<Path> only_seen_on() const {
    return binding() ? binding()->only_path : std::nullopt;
  }

 private:
  [[nodiscard]] const std::optional<Limit>& binding() const;
  void follow_gauge(LocalTime now, const Step& step, double feed_bps);
  void follow_crowd(bool is_queued, bool is_lossy, double bps);
  void note_full(LocalTime now, const Step& step);
  void grow(LocalTime now, const Step& step, double feed_bps, bool has_swelled);

  std::optional<Limit> gauged_;
  LocalTime gauged_at_ = kLongAgo;
  /// The least that the gauge has read while `found_` has held.
  double narrowest_bps_ = INFINITY;
  /// What the line delivered when it was last seen to be full.
  std::optional<Limit> found_;
  /// That figure, before it grew.
  double full_bps_ = 0;
  /// When the suppliers' packets will show that they have slowed down to that.
  LocalTime in_force_at_ = kLongAgo;
  /// By step. Longer than a burst, and than most gaps between keyframes, and a pause ages nothing.
  std::array<double, 14> delivered_{};
  size_t steps_ = 0;
  double usual_loss_ = 0.07;
  Duration last_queue_{};
  /// The median change of the queue from step to step, which is the path's jitter.
  Duration noise_ = 10ms;
  int heavy_steps_ = 0;
  /// About the share of recent steps in which a queue stood that the feed had not made.
  double crowded_ = 0;
};

}  // namespace lockstep
