#pragma once

// Where an edge's frames leave the protocol core.
//
// The core does not hand over one frame at a time. It says which frames are to leave next, and
// when, and learns afterwards which did. A host can then go on playing while the core is held up.

#include <span>
#include <vector>

#include "core/base/frame.h"
#include "core/feed/cause.h"

namespace lockstep {

/// A channel is shown each cue so long before it is due, and no sooner: what it has seen binds it.
inline constexpr Duration kCuesShownAhead = 200ms;

/// A frame, and the window in which its write must start.
struct Cue {
  FramePtr frame;
  LocalTime due{};
  LocalTime latest{};
  /// It is for the outputs that leave so long after the deadline, and `due` includes that.
  Duration shift{};
};

struct TakenCue {
  Cue cue;
  /// By a reading of the clock just before the write. Otherwise only the outputs that are timed by
  /// a stamp got the frame.
  bool in_time = false;
  /// It would have been in time, but for the work of writing the frames before it.
  bool was_queued = false;
  /// The edge has no right to the frame, so no output got it. That is no gap.
  bool is_barred = false;
};

class FrameOutput {
 public:
  virtual ~FrameOutput() = default;

  /// Outputs those of `cues` that are due at `now`, and returns them. The host may keep the rest,
  /// and output each in order as its time comes. If it has, the next call only returns those: its
  /// own cues were chosen without knowing of them.
  virtual std::vector<TakenCue> play(LocalTime now, Duration shift, std::vector<Cue> cues) = 0;

  /// Whether the host does keep cues.
  [[nodiscard]] virtual bool keeps_cues() const { return false; }
  /// Whether it now shares nothing with other feeds, so that the feed's job may call it.
  [[nodiscard]] virtual bool stands_alone() const { return false; }
  /// Returns those that it has output by itself, and leaves it the rest.
  virtual std::vector<TakenCue> collect(Duration /*shift*/) { return {}; }
  /// Whether the site has a right to it. play() cuts off the barred cues at a list's end, and
  /// keeps none if the first is barred.
  [[nodiscard]] virtual bool may_play(const Frame& /*frame*/) const { return true; }

  /// The outputs that leave at `shift` have run dry, or their reason has changed.
  virtual void note_stall(Duration /*shift*/, Cause /*cause*/) {}
  /// The next frame is in hand and follows on, but is not `due` for a while.
  virtual void note_pause(Duration /*shift*/, LocalTime /*due*/) {}
  /// Whether anything heeds note_uncued().
  [[nodiscard]] virtual bool looks_ahead() const { return true; }
  /// It is in hand but not cued: the edge has no right to it, it is damaged, or its time is
  /// still far. Returns whether the frame after it is of interest too.
  virtual bool note_uncued(Duration /*shift*/, const Frame& /*frame*/) { return false; }

  /// The distinct non-zero offsets of the outputs. Every frame is cued for each.
  [[nodiscard]] virtual std::span<const Duration> shifts() const { return {}; }
};

/// FrameOutput::play for a host that keeps no cues. `output` returns whether it was in time.
std::vector<TakenCue> play_due(LocalTime now, const std::vector<Cue>& cues, auto output) {
  std::vector<TakenCue> taken;
  for (const Cue& cue : cues) {
    if (cue.due > now) break;
    taken.push_back({cue, output(cue)});
  }
  return taken;
}

}  // namespace lockstep
