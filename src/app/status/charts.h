// The wall's charts are kept here, so that they outlast a reload and are the same for all who look.
// A point is the worst of its period, since a mean would hide the one bad second that matters.
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "app/record/json.h"
#include "app/status/snapshot.h"

namespace lockstep {

/// For one feed. One thread adds, and any may read.
class Charts {
 public:
  /// Looks at no more than one snapshot a second.
  void add(const Snapshot& snapshot);

  /// {"recent": [POINT...], "day": [POINT...]}, the oldest first.
  [[nodiscard]] Json of_node(const std::string& name) const;
  /// {"worst": ..., "median": ...} of the playing edges, each as for a node.
  [[nodiscard]] Json of_feed() const;

 private:
  enum Reading : std::uint8_t { kSpare, kLowest, kLoss, kClock, kReadings };
  struct Point {
    UtcTime at;
    /// NaN is unknown.
    std::array<float, kReadings> readings;
    std::uint32_t missed = 0;
  };
  struct Series {
    std::deque<Point> recent;
    std::deque<Point> day;
    std::optional<std::uint64_t> frames_missed;

    void add(const Point& point);
    [[nodiscard]] Json json() const;
  };

  static Point point_of(UtcTime date, const NodeView& node);
  void add_edges(UtcTime date, const std::vector<Point>& edges, std::uint32_t missed);

  LocalTime next_at_ = kLongAgo;
  mutable std::mutex mutex_;
  std::map<std::string, Series> nodes_;
  Series worst_;
  Series median_;
};

}  // namespace lockstep
