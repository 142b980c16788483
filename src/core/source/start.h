#pragma once

// Where a new leader goes on in its input. It cannot ask the last one, so it asks the ledger
// (placement.h), and does so again with each new frame for as long as the answer is to wait.
//
// A level input counts on from an equal picture, and edges see nothing (standing.h). Any other
// starts with what has not aired and there is still time to send, and leaves numbers for the
// pictures in between.

#include "core/source/line_of_time.h"

namespace lockstep {

/// The next frame that a source is to sign, and how it joins on to what came before.
struct Start {
  Intake::Serial first_serial = 0;
  FrameNumber first_number = 0;
  /// It goes straight on from the frame before, with the same count and the same line of time.
  bool counts_on = false;
  /// The input may not be the feed's stream, so a new run begins at its next keyframe.
  bool is_cut = false;
  bool discontinuity = false;
  /// Whether `first_number` allows for any pictures that the stamps skip just before that frame.
  bool counts_skip = false;
  /// At a cut, so many more pictures lie between the two stamps than between the two times. They
  /// were skipped if this is the same encoder on a faster path.
  std::uint16_t leap = 0;
  /// The frame before; at least its capture time and run are known.
  Frame previous;
};

/// What a new leader goes on from.
struct PreviousEpoch {
  Beacon beacon;
  /// This source made those frames itself, before a restart, so its input is their stream.
  bool is_own = false;
  /// Feed time has run on since then, so the beacon's times compare with ours.
  bool has_times = false;
  LocalTime taken_at{};
  /// That epoch was this source's until its upgrade.
  bool is_handed_over = false;
  /// Since when this source would have heard its input.
  LocalTime listens_since = kNever;
  /// The horizon: the last source may have signed, unheard, whatever it had until then.
  LocalTime not_before = kLongAgo;
  /// What our input brings until then may be of moments that have aired, with nothing to show it.
  LocalTime repeats_until = kLongAgo;
  /// Our input has several legs, so the one on air may be slower than before a restart.
  bool has_legs = false;
};

/// Where the last source is known to have got to. An epoch stands there until it has a Start.
struct Reached {
  FrameNumber next_number = 0;
  /// Numbers have been given to the pictures until then.
  FeedTime until{};
  Frame newest;
  std::optional<ts::Ticks> stamp;
  /// It had input to the end, so the encoder may be running on unseen.
  bool had_input = false;
};
Reached reached_by(const Placement& placement, const Beacon& last);
/// For a source that takes over without input. What the encoder has made until `now` is lost, even
/// if a break follows, or no input ever comes.
void leave_numbers_until(FeedTime now, const Placement& placement, Beacon& last);

/// Going back for a frame means sending all after it again. For one that is due sooner than this,
/// that would cost more frames than it saved.
inline FeedTime worth_going_back_after(FeedTime now, const Beacon& last) {
  return now + (Duration(last.latency) / 2);
}

enum class Way : std::uint8_t {
  /// On the input's own times, and by a cut unless the last source was this one.
  kCold,
  /// On the feed's times, after all that the last source has signed.
  kOnward,
  /// The same, but frames that edges may lack are signed again.
  kBack,
};

/// Nothing if the input has no frame yet that may go on air. `input_zero` is the capture time that
/// the new epoch would give to a frame that we took at LocalTime{}.
std::optional<Start> find_start(const Intake& intake, const Placement& placement,
                                const PreviousEpoch& previous, FeedTime now, FeedTime input_zero,
                                Way way);
/// The capture time at which a new leader's slate begins. It goes straight on from the last
/// source's slate, if there is time to send that.
FeedTime time_for_slate(const Placement& placement, const PreviousEpoch& previous, FeedTime now,
                        Duration encoder_delay);
/// For an intake that holds nothing but the feed's slate, which begins at `capture`.
Start start_with_slate(const Intake& intake, const Placement& placement,
                       const PreviousEpoch& previous, FeedTime capture);

}  // namespace lockstep
