#pragma once

// The pictures that the merge has passed on lately, and how far each leg has come among them. It
// reaches much further back than the datagrams that legs are lined up by, so a leg that is seconds
// behind is known for what it is, and is not taken for a new stream.

#include <deque>
#include <unordered_map>
#include <vector>

#include "core/base/time.h"

namespace lockstep::io {

class Trail {
 public:
  explicit Trail(size_t legs) : reached_(legs) {}

  /// That leg was the first to bring the picture. A picture is named by a hash of its anchor.
  void extend(LocalTime now, size_t leg, size_t picture);
  /// Takes each picture that a leg brings. Returns whether another leg has brought it first. A
  /// leg that goes back over its own pictures is not behind, since a clip may loop.
  bool follow(size_t leg, size_t picture);
  /// Whether pictures have passed that the leg has not come to.
  [[nodiscard]] bool is_ahead_of(size_t leg) const {
    return !steps_.empty() && reached_[leg] < count_;
  }
  void forget(LocalTime now);

 private:
  struct Step {
    LocalTime passed;
    size_t picture;
  };

  std::deque<Step> steps_;
  /// Pictures are counted from 1.
  std::uint64_t count_ = 0;
  std::unordered_map<size_t, std::uint64_t> places_;
  std::vector<std::uint64_t> reached_;
};

}  // namespace lockstep::io
