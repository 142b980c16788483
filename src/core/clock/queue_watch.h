#pragma once

#include "core/clock/path.h"

namespace lockstep {

/// Notices a queue on this node's own link, as when it catches up on a thin downlink. A path that
/// is first measured behind one is wrong by half of its length, and cannot show that. But the paths
/// that have been seen clear are witnesses: their round trips show when the queue is gone.
class QueueWatch {
 public:
  /// What is kept for each path.
  struct Sighting {
    /// Some exchange is known to have met no queue here.
    bool clear = false;
    LocalTime last_exchange = kLongAgo;
  };

  /// Takes an exchange that has just been added to `path`.
  void add(LocalTime arrived, Duration round_trip, const ClockPath& path, Sighting& sighting);
  /// By the last witness.
  [[nodiscard]] bool stands() const { return witnessed_at_ > clear_at_; }

 private:
  LocalTime witnessed_at_ = kLongAgo;
  LocalTime clear_at_ = kLongAgo;
};

}  // namespace lockstep
