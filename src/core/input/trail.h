#pragma once

// The pictures that the merge has passed on lately, and how far each leg has come among them. It
// reaches much further back than the datagrams that legs are lined up by, so a leg that is seconds
// behind is known for what it is, and is not taken for a new stream.
//
// Such a leg may bring pictures that never passed: those from before the trail began, or from an
// outage of the faster leg. Only their stamps can tell, so those count as behind too.

#include <deque>
#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "core/ts/packet.h"

namespace lockstep::io {

class Trail {
 public:
  struct Picture {
    /// Of its anchor's payload.
    size_t hash = 0;
    std::optional<ts::Ticks> stamp;
  };

  explicit Trail(size_t legs) : legs_(legs) {}

  /// That leg was the first to bring the picture.
  void extend(LocalTime now, size_t leg, const Picture& picture);
  /// Takes each picture that a leg brings. Returns whether another leg has come further. A
  /// leg that goes back over its own pictures is not behind, since a clip may loop.
  bool follow(LocalTime now, size_t leg, const Picture& picture);
  /// Whether pictures have passed that the leg has not come to.
  [[nodiscard]] bool is_ahead_of(size_t leg) const {
    return !steps_.empty() && legs_[leg].reached < count_;
  }
  /// Whether the leg has ever had two pictures in common with the one that brought the last.
  [[nodiscard]] bool shares_stream(size_t leg) const {
    return !steps_.empty() && legs_[leg].kin.contains(steps_.back().leg);
  }
  /// Whether another leg brought the last picture.
  [[nodiscard]] bool ends_with_other_than(size_t leg) const {
    return !steps_.empty() && steps_.back().leg != leg;
  }
  void forget(LocalTime now);

 private:
  struct Step {
    LocalTime passed;
    Picture picture;
    size_t leg;
    /// How far before it the stream may have had pictures that did not pass.
    Duration room;
  };
  struct Leg {
    std::uint64_t reached = 0;
    /// The last that it brought which had not passed.
    std::deque<size_t> unknown;
    std::set<size_t> kin;
    /// The first picture that it had in common with each other leg.
    std::map<size_t, size_t> first_shared;
  };

  [[nodiscard]] Duration room_before(const Picture& picture) const;
  [[nodiscard]] bool has_room_ahead(LocalTime now, const Leg& leg, const Picture& picture) const;
  void relate(size_t one, size_t other, const Picture& shared);

  std::deque<Step> steps_;
  /// Pictures are counted from 1.
  std::uint64_t count_ = 0;
  std::unordered_map<size_t, std::uint64_t> places_;
  std::vector<Leg> legs_;
};

}  // namespace lockstep::io
