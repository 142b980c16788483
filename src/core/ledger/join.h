#pragma once

// The one judge of whether a copy of a stream may go on from what has been on air, and from where.
//
// Only an equal picture places a copy. Time stamps cannot, since a second encoder that was started
// later looks just like a slower copy. They order the pictures of a copy that is placed, and can
// make any other wait. What cannot be decided is a wait or a cut, and never a guess.

#include "core/ledger/ledger.h"

namespace lockstep {

/// The newest picture that a copy has in common with the feed, by its number in each.
struct EqualPair {
  Ledger::Number feed = 0;
  Ledger::Number copy = 0;
  /// How much later the copy had it. It is negative for a copy that is ahead.
  Duration lag{};
};

struct Joint {
  enum class Verdict : std::uint8_t {
    /// It has nothing yet that is sure not to have passed.
    kWait,
    /// `first` is the picture after the feed's last.
    kNext,
    /// It is the same stream, and pictures may be missing before `first`.
    kGap,
    /// It is another stream, for all that is known. A decoder can follow from its next keyframe.
    kCut,
  };

  Verdict verdict = Verdict::kWait;
  /// The copy's first picture that may go on air, unless it has to wait. So may any later one.
  Ledger::Number first = 0;
  /// The feed may yet come to `first` by itself. While the copy on air works, this one should wait.
  bool may_be_ahead = false;

  std::optional<EqualPair> pair;
  /// No picture has differed since a keyframe, or a frame's very bytes, were equal. Other pictures
  /// prove nothing, since those in which nothing moves are the same from any encoder.
  bool is_proven = false;
  /// It has the feed's pictures in other bytes, as from a second muxer, and has not since had a
  /// whole group in the same bytes.
  bool is_remuxed = false;
  /// The same since the last equal keyframe.
  bool is_group_remuxed = false;
  /// It has had other pictures at the feed's own time stamps, so no lag can explain it.
  bool is_told_apart = false;
  /// What to add to its time stamps to get the feed's, where its muxer has stamped them anew.
  ts::Ticks restamp = 0;

  /// The copy's picture has gone on air under that number.
  void note_admitted(Ledger::Number in_feed, Ledger::Number in_copy, Duration lag = {}) {
    pair = {in_feed, in_copy, lag};
    is_proven = true;
    is_told_apart = false;
    restamp = 0;
  }
};

/// `last` is what the last call returned for this copy and this feed. The work goes with the number
/// of pictures that the copy has had since its last equal one.
[[nodiscard]] Joint join(const Ledger& feed, const Ledger& copy, const Joint& last = {});
/// The same for a copy whose muxer may have stamped the pictures anew. The caller must then go by
/// Joint::restamp wherever it compares the two.
[[nodiscard]] Joint join_any_muxer(const Ledger& feed, const Ledger& copy, Joint last);

}  // namespace lockstep
