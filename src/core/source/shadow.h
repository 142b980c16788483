#pragma once

// The feed's recent frames as a source has received or published them, each paired with the frame
// of its own input that has the same bytes: its twin. By these a standby knows whether it has the
// leader's encoder, and where in its input to carry on.
//
// Equal bytes prove that only if they are another source's, and hold more than the tables that any
// encoder may repeat. The latest proof is the one that counts.
//
// Two muxers pack one encoder's pictures in different bytes. A frame's twin is then the one with
// the same picture. But the pictures in which nothing moves are the same from any encoder, so that
// holds only from a keyframe that both have had until the first picture that differs.

#include <map>
#include <optional>

#include "core/marks/numbering.h"
#include "core/source/intake.h"
#include "core/source/past_pictures.h"

namespace lockstep {

/// An input that lags the last source's by more would bring pictures that edges have played.
inline constexpr Duration kFarBehind = 500ms;

class Shadow {
 public:
  struct Entry {
    FramePtr frame;
    std::optional<Intake::Serial> twin;
  };
  using Entries = std::map<FrameNumber, Entry>;

  explicit Shadow(const Intake& intake) : intake_(intake) {}

  /// Another source's frame.
  void add(const FramePtr& frame);
  /// This source's own frame, which needs no bytes.
  void add_own(const Frame& frame, Intake::Serial serial);
  /// Looks for the twins of the frames that the intake has completed since the last call.
  void catch_up();
  /// A new epoch gives these numbers afresh.
  void forget_from(FrameNumber first) {
    entries_.erase(entries_.lower_bound(first), entries_.end());
  }

  /// Feed time has begun afresh.
  void forget() {
    entries_.clear();
    past_.clear();
    is_in_step_ = is_remuxed_ = is_group_remuxed_ = false;
    forget_local_times();
  }
  void forget_local_times() {
    late_match_.reset();
    past_input_.clear();
  }

  /// How long after the feed our input brings its pictures, as last seen. It is known however long
  /// ago they were due. `input_zero` is the feed time of a frame captured at LocalTime{}.
  [[nodiscard]] std::optional<Duration> lag(FeedTime input_zero) const;
  [[nodiscard]] bool is_far_behind(FeedTime input_zero) const {
    return lag(input_zero) > kFarBehind;
  }
  /// Whether the feed has yet to reach the first picture that we hold of our input, and no bytes
  /// have shown that it is not the same encoder on a faster path.
  [[nodiscard]] bool may_be_far_ahead() const;
  [[nodiscard]] const PastPictures& past() const { return past_; }
  /// Whether our input is far behind the feed, and its newest picture is one that the feed has had.
  [[nodiscard]] bool is_catching_up(FeedTime input_zero) const;
  /// Whether our input has yet to reach the first picture that we have had of the feed's encoder.
  /// Until then, the same encoder on a slow path cannot be told from another.
  [[nodiscard]] bool is_undecided() const;

  /// Whether the other source's frames, when last they came, were found in our input.
  [[nodiscard]] bool shares_encoder() const { return shares_encoder_; }
  /// Whether they were at any lag, with no sign of another encoder since.
  [[nodiscard]] bool has_shared_encoder() const { return proof_ == Proof::kSameBytes; }
  /// Whether our input has the feed's pictures from another muxer.
  [[nodiscard]] bool is_remuxed() const { return is_remuxed_; }
  /// Holds until a twin is found, so it outlasts the frames that showed it.
  void note_another_encoder() { proof_ = std::max(proof_, Proof::kOtherAtSameTime); }
  [[nodiscard]] bool has_another_encoder() const { return proof_ >= Proof::kOtherAtSameTime; }
  /// Whether our input has had other bytes at the feed's own time stamps, so that no lag explains
  /// it.
  [[nodiscard]] bool is_told_apart() const { return proof_ == Proof::kOtherAtSameStamp; }
  [[nodiscard]] const Entries& entries() const { return entries_; }
  /// The last frame before `number` that an edge would play. Null if none is held.
  [[nodiscard]] const Frame* whole_before(FrameNumber number) const;

  /// The last twin before a stretch that the input of `epoch` lost and ours holds whole, and that
  /// ends with a deadline after `due_after`. The end if there is none.
  [[nodiscard]] Entries::const_iterator before_loss(Epoch epoch, FeedTime due_after) const;

 private:
  /// What our input has last shown beside another source's frames.
  enum class Proof : std::uint8_t { kNone, kSameBytes, kOtherAtSameTime, kOtherAtSameStamp };

  struct Match {
    LocalTime own;
    FeedTime capture;
    EncoderId encoder;
  };

  /// Empty if our input has had none lately.
  [[nodiscard]] ts::Stamped newest_picture() const;
  [[nodiscard]] EncoderId newest_encoder() const {
    return entries_.rbegin()->second.frame->encoder;
  }
  void drop_past(FeedTime now);
  /// The nearest entry before `entry` that has a twin, or null.
  [[nodiscard]] const Entry* paired_before(Entries::const_iterator entry) const;
  [[nodiscard]] bool is_twin(Entries::const_iterator entry, Intake::Serial serial) const;
  void pair(Entry& entry, Intake::Serial serial);
  /// The one of `others` that a frame of the other side's is a copy of, or null.
  const PastPictures::Picture* match(const PastPictures& others, const FrameTraits& traits,
                                     ByteView bytes);
  void remember_input(const Intake::Piece& piece);
  void compare_with_past(const Intake::Piece& piece);
  /// A frame of one side's has bytes that none of `others` has.
  void note_unmatched(const PastPictures& others, const FrameTraits& traits, ByteView bytes);
  [[nodiscard]] bool holds_more_between(Entries::const_iterator first,
                                        Entries::const_iterator last) const;

  const Intake& intake_;
  Entries entries_;
  PastPictures past_{kMostInputLag};
  /// Our own input's, by local time, for as long as the feed may take to come to them.
  PastPictures past_input_{kMostInputLag + (2 * kMostStray)};
  /// Our newest picture that the feed had carried before it came, unless a twin has been found
  /// since.
  std::optional<Match> late_match_;
  Intake::Serial compared_until_ = 0;
  bool shares_encoder_ = false;
  /// No picture has differed since a keyframe, or a frame's very bytes, were the same.
  bool is_in_step_ = false;
  /// Two muxers may pack some frames alike, so it ends only with a whole group that shows no other.
  bool is_remuxed_ = false;
  bool is_group_remuxed_ = false;
  Proof proof_ = Proof::kNone;
  /// Whole pictures that had other bytes at the same stamp, since the last that had the same.
  int unlike_in_a_row_ = 0;
};

}  // namespace lockstep
