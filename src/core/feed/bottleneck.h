#pragma once

#include "core/feed/arrivals.h"

namespace lockstep {

/// Finds the rate of a path that is too thin for the feed and whose limit nobody stated.
///
/// Heavy loss may be congestion, which repair would feed, or just loss, which only repair cures.
/// An experiment tells them apart: hold the sender to what gets through, and see if the loss falls.
/// The limit is then tried upwards ever more boldly, which costs little, since what a full queue
/// drops never takes up the link, and which lifts it within a second once the trouble is over.
class Bottleneck {
 public:
  void observe(LocalTime now, const Arrivals::Totals& totals, Duration round_trip, double feed_bps);
  /// Bits a second, if the path has a limit that matters.
  [[nodiscard]] std::optional<double> limit() const { return limit_; }

  /// The thin part may be this node's own link, so what is known goes along to a new parent.
  void take_over(Bottleneck& previous);

 private:
  void watch(LocalTime now, Duration round_trip, double loss, double received_bps);
  void adjust(LocalTime now, Duration round_trip, double loss, double received_bps);
  void cut(LocalTime now, Duration round_trip, double loss, double received_bps);

  Arrivals::Totals observed_;
  LocalTime observed_at_ = kLongAgo;
  int heavy_steps_ = 0;
  std::optional<double> limit_;
  double growth_ = 0;
  /// The loss that led to the last cut, until the cut's effect has been seen.
  std::optional<double> loss_before_;
  LocalTime cut_shows_at_ = kLongAgo;
  int futile_cuts_ = 0;
  LocalTime next_experiment_ = kLongAgo;
};

}  // namespace lockstep
