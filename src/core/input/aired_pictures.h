#pragma once

// Remembers what an input has put on air, so that no leg or sender airs it again, or airs a picture
// that lies before it.
//
// A picture may go on air only if three tests all pass, and each can only refuse:
// - It has not aired itself.
// - If an earlier picture of its leg has aired, that places the leg in a stream, and the leg must
//   have come further since than the stream has.
// - Its stamp does not lie in a hole of what has aired.

#include "core/input/picture_history.h"

namespace lockstep::io {

class AiredPictures {
 public:
  /// Where a leg is. Legs whose pictures are equal share a stream, however far apart they are.
  struct Place {
    std::uint64_t stream = 0;
    /// Turns the leg's arrivals into those of the stream's first leg.
    Duration offset{};
    /// The stream is known not to be an earlier one that has leapt ahead.
    bool is_apart = false;
  };

  /// How a leg has come to a picture.
  struct Approach {
    /// Nothing if none of its pictures has aired.
    std::optional<Place> place;
    /// It has no place, but one of its pictures begins like one that has aired in part.
    bool has_likeness = false;
    /// The muxer of the last picture on air has run on to it.
    bool is_same_run = false;
    /// So many of its pictures are sure to lie between the two.
    size_t skipped = 0;
  };

  /// `picture` goes on air, with that time.
  void add(const LegPicture& picture, LocalTime arrived);
  /// The last picture has ended, and that is its hash if all of it came.
  void complete_last(std::optional<std::uint64_t> whole);
  /// What follows comes by another leg or sender. `is_same_run`: as in Approach.
  void note_break(Place place, bool is_same_run);
  /// For a leg that has none.
  Place new_place(bool is_apart) { return {.stream = ++last_stream_, .is_apart = is_apart}; }

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] bool has(const LegPicture& picture) const { return find(picture).entry != nullptr; }
  /// Of the leg that has brought `picture`, which is in its `history`.
  [[nodiscard]] Approach approach(const PictureHistory& history, const LegPicture& picture) const;
  /// Whether the stream may go on with that picture after a break.
  [[nodiscard]] bool is_new(const PictureHistory& history, const LegPicture& picture) const;
  /// Whether a picture of another leg than the one on air may lie before what has aired, though
  /// nothing places it there. That leg has been heard without a silence since `heard_since`.
  [[nodiscard]] bool may_be_behind(const PictureHistory& history, const LegPicture& picture,
                                   LocalTime heard_since) const;
  /// For a picture that the sender on air brings next: whether it has gone back to what has passed.
  /// A clip that loops has not.
  [[nodiscard]] bool goes_back(const LegPicture& picture) const;
  /// Whether it has aired, but only as the first picture of a clip that now begins again.
  [[nodiscard]] bool opens_round(const PictureHistory& history, const LegPicture& picture) const;
  /// Whether a clip has looped, and the picture comes just one round after it last aired.
  [[nodiscard]] bool is_in_next_round(const LegPicture& picture) const;
  /// Whether it is of a clip that loops, and that no other sender has aired since its own did.
  [[nodiscard]] bool is_of_own_loop(const LegPicture& picture) const;

 private:
  struct Entry {
    LocalTime arrived;
    PictureName name;
    std::uint64_t sender = 0;
    Place place;
    /// Nothing is known of what lies just before it.
    bool follows_break = false;
    /// Its leg has lost something just before it.
    bool follows_loss = false;
    /// Nothing lies before it, since its muxer had only just begun.
    bool opens_stream = false;
    /// The stamps begin afresh here: they go back, or leap further than time has passed.
    bool is_seam = false;

    /// Its arrival, had it come by the stream's first leg.
    [[nodiscard]] LocalTime position() const { return arrived + place.offset; }
  };
  struct Match {
    /// The newest that the picture may be, or null.
    const Entry* entry = nullptr;
    /// It can be no other.
    bool is_only = false;

    /// Whether a clip that loops may go back to it. One may have lost the start of a round.
    [[nodiscard]] bool may_loop() const { return entry != nullptr && (entry->is_seam || !is_only); }
  };
  /// A picture of a leg that has aired as that entry.
  struct Pair {
    const LegPicture* picture;
    const Entry* entry;
    /// The leg has had no new sender since, and its stamps have not gone back.
    bool runs_on;
  };

  [[nodiscard]] Match find(const LegPicture& picture) const;
  /// The newest one before `picture`.
  [[nodiscard]] std::optional<Pair> last_pair(const PictureHistory& history,
                                              const LegPicture& picture) const;
  /// Whether the leg's stamps can be compared with those of all that has aired since that pair.
  [[nodiscard]] bool is_in_last_run(const Pair& pair) const;
  [[nodiscard]] bool is_beyond_stream(const Pair& pair, const LegPicture& picture) const;
  /// In any, unless its leg is known to have `passed` that entry.
  [[nodiscard]] bool lies_in_hole(LocalTime arrived, const PictureName& name,
                                  const Entry* passed = nullptr) const;

  std::deque<Entry> entries_;
  Place place_;
  std::uint64_t last_stream_ = 0;
  bool follows_break_ = true;
  /// Of the last picture that had a stamp.
  PictureName last_stamped_;
  LocalTime last_stamped_at_{};
};

}  // namespace lockstep::io
