#pragma once

// Keeps notes of the queues on a path, while a running line can say which direction they are in.
// A restart may come at any moment, and then the notes are all that tells a queue from a new route.

#include <vector>

#include "core/clock/exchange.h"

namespace lockstep {

/// In seconds. Less than this is no queue that matters.
inline constexpr double kShortestQueue = 6e-3;
/// The quickest of fewer packets says little of a floor.
inline constexpr size_t kLeastToFind = 4;

class QueueWatch {
 public:
  /// What the path is known to be like without a queue.
  struct Clear {
    Line line;
    Delays floors;
    double jitter = 0;
    /// How far above the floors the quickest of kLeastToFind packets may be.
    double near = 0;
  };

  /// Brings `queues` up to date. `met_queue`: the exchange took longer than jitter explains.
  void note(Queues& queues, const Exchange& exchange, bool met_queue, const Clear& clear);

 private:
  /// When the queue last fell and climbed again.
  struct Swing {
    LocalTime at = kLongAgo;
    /// Its greatest length since then, and its least since it fell from there.
    double peak = 0;
    double trough = INFINITY;
  };

  [[nodiscard]] double last_height(double Delays::* direction, const Clear& clear) const;
  void watch_swings(double height, const Clear& clear);

  std::vector<Exchange> latest_;
  Swing swing_;
};

}  // namespace lockstep
