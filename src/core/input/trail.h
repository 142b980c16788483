#pragma once

// The pictures that the merge has passed on lately, and how far each leg has come among them. It
// reaches much further back than the datagrams that legs are lined up by, so a leg that is seconds
// behind is known for what it is, and is not taken for a new stream.
//
// Such a leg may bring pictures that never passed: those from before the trail began, or from an
// outage of the faster leg, in which the encoder may have restarted. Only their stamps can tell, so
// those count as behind too, unless the leg is known to carry another stream.

#include <deque>
#include <unordered_map>
#include <vector>

#include "core/input/kinship.h"

namespace lockstep::io {

class Trail {
 public:
  using Picture = LegPicture;

  explicit Trail(size_t legs) : legs_(legs), kinship_(legs) {}

  /// That leg was the first to bring the picture.
  void extend(LocalTime now, size_t leg, const Picture& picture);
  /// Takes each picture that a leg brings. Returns whether the stream has come further. A clip that
  /// loops is not behind, though its pictures have passed.
  bool follow(LocalTime now, size_t leg, const Picture& picture);
  /// Whether pictures have passed that the leg has not come to.
  [[nodiscard]] bool is_ahead_of(size_t leg) const {
    return !steps_.empty() && legs_[leg].reached < count_;
  }
  /// Whether the leg has the stream of the one that brought the last picture.
  [[nodiscard]] bool shares_stream(size_t leg) const {
    return !steps_.empty() && kinship_.are_kin(leg, steps_.back().leg);
  }
  /// Whether the leg was behind, and has now come past all that has passed of that stream, which is
  /// not the other leg's.
  [[nodiscard]] bool has_caught_up_beside(size_t leg, size_t other) const;
  /// Nothing if that leg brought the last picture.
  [[nodiscard]] std::optional<LegChange> change_to(size_t leg) const;
  void forget(LocalTime now);

 private:
  /// Any of the new run's opening may be missing there, and the old run's end.
  struct Seam {
    Picture last;
    /// How long the old run can have gone on after that.
    Duration silence;
    /// How long the leg was away, if its stamps ran on. It has only stalled, or a new run has come
    /// just as far as the old.
    std::optional<Duration> stall;
  };
  struct Step {
    LocalTime passed;
    Picture picture;
    size_t leg;
    /// How far before it the stream may have had pictures that did not pass.
    Duration room = ts::RepeatGuard::kMemory;
    /// The step before was about as long, as between slides, so only a copy can show a hole here.
    bool is_usual = false;
    /// If the encoder may have restarted since the stream's step before.
    std::optional<Seam> seam;
  };
  struct Leg {
    std::uint64_t reached = 0;
    LocalTime reached_at = kLongAgo;
    /// The place of the last step that it brought with a seam.
    std::uint64_t seam_place = 0;
    /// The last that it brought which had not passed.
    std::deque<size_t> unknown;
    /// The leg that brought what it was last found to be behind.
    std::optional<size_t> trailed;
    Picture last;
  };

  /// Takes away the seam at the leg's last stall, if that picture has made up the time.
  void close_stall(LocalTime now, size_t leg, const Picture& picture);
  [[nodiscard]] Step step_to(LocalTime now, size_t leg, const Picture& picture) const;
  /// Whether the leg's picture, which has not passed, would have come just before the step.
  [[nodiscard]] bool lies_before(LocalTime now, size_t leg, const Picture& picture,
                                 const Step& step) const;
  [[nodiscard]] std::deque<Step>::const_iterator first_ahead_of(size_t leg) const;
  /// The step that the picture is, or belongs before, if the leg has yet to come to that.
  [[nodiscard]] const Step* step_ahead(LocalTime now, size_t leg, const Picture& picture) const;

  std::deque<Step> steps_;
  /// Pictures are counted from 1.
  std::uint64_t count_ = 0;
  std::unordered_map<size_t, std::uint64_t> places_;
  std::vector<Leg> legs_;
  Kinship kinship_;
};

}  // namespace lockstep::io
