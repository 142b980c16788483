#pragma once

// Which legs carry one stream, and which carry two. Stamps alone cannot tell, since a second
// encoder that was started later looks just like a slower copy. Pictures can: copies have the same
// ones, and two encoders have different ones for the same stamps. The latest evidence counts.

#include <deque>
#include <optional>
#include <vector>

#include "core/input/picture_finder.h"

namespace lockstep::io {

class Kinship {
 public:
  /// A shorter step between stamps is no outage: B-frames without a DTS make such steps by habit.
  static constexpr Duration kLeastHole = 250ms;
  /// Senders hold pictures back for up to this long, and send them together.
  static constexpr Duration kMostLump = 500ms;

  explicit Kinship(size_t legs) : legs_(legs), pairs_(legs * legs) {}

  /// Takes each picture that a leg brings.
  void compare(LocalTime now, size_t leg, const LegPicture& picture);
  /// Both legs have had that picture.
  void note_shared(size_t one, size_t other, const LegPicture& shared);

  /// A leg is its own kin. Two legs may be neither kin nor strangers, while nothing has shown.
  [[nodiscard]] bool are_kin(size_t one, size_t other) const {
    return one == other || pairs_[index_of(one, other)].relation == Relation::kKin;
  }
  [[nodiscard]] bool are_strangers(size_t one, size_t other) const {
    return pairs_[index_of(one, other)].relation == Relation::kStrangers;
  }
  /// When its stamps last began afresh, on air or not.
  [[nodiscard]] LocalTime went_back_at(size_t leg) const { return legs_[leg].went_back_at; }
  /// When they last failed to keep time. A restart that the leg has missed leaves no other sign.
  [[nodiscard]] LocalTime broke_at(size_t leg) const { return legs_[leg].broke_at; }
  /// When they last did so by a leap. At a mere stall they run on.
  [[nodiscard]] LocalTime leapt_at(size_t leg) const { return legs_[leg].leapt_at; }
  /// The first leg that has its stream.
  [[nodiscard]] size_t stream_of(size_t leg) const;

 private:
  enum class Relation : std::uint8_t { kUnknown, kKin, kStrangers };
  struct Pair {
    Relation relation = Relation::kUnknown;
    std::optional<size_t> first_shared;
    /// Pictures in a row that one had where the other had different ones.
    size_t differing = 0;
  };
  struct Brought {
    LocalTime arrived;
    LegPicture picture;
  };
  struct Leg {
    std::deque<Brought> brought;
    /// However long ago.
    Brought last{kLongAgo, {}};
    LocalTime went_back_at = kLongAgo;
    LocalTime broke_at = kLongAgo;
    LocalTime leapt_at = kLongAgo;
  };

  [[nodiscard]] size_t index_of(size_t one, size_t other) const {
    return (std::min(one, other) * legs_.size()) + std::max(one, other);
  }

  std::vector<Leg> legs_;
  std::vector<Pair> pairs_;
};

}  // namespace lockstep::io
