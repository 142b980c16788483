#pragma once

// Finds out how much one of this node's lines carries.
//
// Loss alone proves nothing: a burst takes 30% of packets at any rate, and slowing down would only
// add to the harm. A line is full when loss comes with a queue, when a queue keeps growing, or when
// a loss worse than any burst goes on, as behind a policer. Its capacity is then the most that it
// has lately delivered. Suppliers are held to that, or if it is tight to a little more, so the feed
// pushes a download aside as far as it needs to, and the figure rises whenever more comes through.
//
// A full path may as well be full at the server's end. So a limit binds only the path on which it
// was seen, until another server's packets meet the same queue or the same loss.

#include "core/link/line.h"
#include "core/pull/arrivals.h"

namespace lockstep {

class LineCapacity {
 public:
  /// Where a step's trouble lay, as other servers' packets and probes showed.
  enum class Blame : std::uint8_t { kUnknown, kLine, kPath };

  /// A tenth of a second or so on the line. Its loss and queue are the least of any busy path's,
  /// since trouble that one path has and another lacks is not the line's.
  struct Step {
    Arrivals::Step traffic;
    Duration length{};
    Duration round_trip{};
    /// One that was busy.
    Path path;
    Blame blame = Blame::kUnknown;
  };

  void observe(LocalTime now, const Step& step, double feed_bps);

  /// The most that suppliers should send together, if the line has shown a limit.
  [[nodiscard]] std::optional<double> limit(double feed_bps) const;
  /// Whether other traffic keeps a queue on it.
  [[nodiscard]] bool is_crowded() const { return crowded_ > 0.25; }
  /// Set while the limit has been seen on one path alone, and so may lie anywhere along that.
  [[nodiscard]] std::optional<Path> only_seen_on() const {
    return found_ ? found_->only_path : std::nullopt;
  }

 private:
  struct Found {
    double bps = 0;
    std::optional<Path> only_path;
    /// When the suppliers' packets will show that they have slowed down.
    LocalTime in_force_at{};
  };

  void note_full(LocalTime now, const Step& step, bool is_queued);
  void grow(LocalTime now, const Step& step, double bps, bool has_swelled);

  std::optional<Found> found_;
  /// By step. Longer than a burst, and than most gaps between keyframes, and a pause ages nothing.
  std::array<double, 14> delivered_{};
  size_t steps_ = 0;
  double usual_loss_ = 0.07;
  Duration last_queue_{};
  /// The median change of the queue from step to step, which is the path's jitter.
  Duration noise_ = 10ms;
  int rising_steps_ = 0;
  int heavy_steps_ = 0;
  /// About the share of recent steps in which a queue stood that the feed had not made.
  double crowded_ = 0;
  LocalTime queued_at_ = kLongAgo;
};

}  // namespace lockstep
