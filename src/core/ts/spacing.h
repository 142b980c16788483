#pragma once

// The spaces between the datagrams of one picture, up to the first of the next.
//
// Many senders spread each picture evenly over its time. A datagram that is held up comes with a
// long space before it, and then either short ones follow or the next picture is late. Only a loss
// leaves a long space with everything else in its place.

#include <algorithm>
#include <utility>

#include "core/base/time.h"

namespace lockstep::ts {

class Spacing {
 public:
  /// Returns whether it is the longest so far.
  bool add(Duration space) {
    ++count_;
    total_ += space;
    shortest_ = std::min(shortest_, space);
    second_longest_ = std::max(second_longest_, std::min(longest_, space));
    return space > std::exchange(longest_, std::max(longest_, space));
  }

  [[nodiscard]] int count() const { return count_; }
  [[nodiscard]] Duration total() const { return total_; }
  /// Whether they are even, and take as long as the stamps step.
  [[nodiscard]] bool is_full(Duration step) const {
    return keeps_time(step) && longest_ < 2 * usual();
  }
  /// Or are so but for one, which has room for enough datagrams to bring a counter full circle.
  [[nodiscard]] bool has_hole(Duration step) const {
    if (!keeps_time(step)) return false;
    const std::int64_t places = (longest_ + (usual() / 2)) / usual();
    return places > kLeastHidden && is_near(longest_, places * usual());
  }

 private:
  /// Of seven packets each.
  static constexpr int kLeastHidden = 3;

  [[nodiscard]] Duration usual() const { return (total_ - longest_) / (count_ - 1); }
  [[nodiscard]] bool is_near(Duration one, Duration other) const {
    return 8 * std::chrono::abs(one - other) < usual();
  }
  [[nodiscard]] bool keeps_time(Duration step) const {
    return count_ > 1 && 4 * (second_longest_ - shortest_) < usual() && is_near(total_, step);
  }

  int count_ = 0;
  Duration total_{};
  Duration shortest_ = kForever;
  Duration second_longest_{};
  Duration longest_{};
};

}  // namespace lockstep::ts
