#pragma once

// Finds the rate of a line that is losing packets because it is full.
//
// A queue, a token bucket and a policer all pass at most some burst plus their rate times the time,
// and drop only when that is used up. So on a chart of bytes received against time, their losses
// lie on one straight line that nothing rises above: the brim. Its slope is the rate. Random
// losses, however heavy, lie anywhere under it.

#include <deque>
#include <optional>

#include "core/base/time.h"

namespace lockstep {

class Brim {
 public:
  struct Sighting {
    double bps = 0;
    /// So many losses lie on it, for so long, that chance hardly explains them.
    bool is_clear = false;
  };

  /// For all that the line brings.
  void add(LocalTime arrived, size_t wire_bytes);
  /// So many packets were lost right behind the one that arrived at `after`.
  void note_lost(LocalTime after, int count);

  /// In the last tenth of a second, or as much more as a slow or jittery line needs.
  [[nodiscard]] std::optional<Sighting> find() const;

 private:
  struct Point {
    LocalTime at;
    /// All so far.
    double bits = 0;
    int lost = 0;
  };

  /// Shorter runs of losses are left out.
  [[nodiscard]] std::optional<Sighting> find_from(const std::deque<Point>::const_iterator& first,
                                                  int least_run) const;

  std::deque<Point> points_;
};

}  // namespace lockstep
