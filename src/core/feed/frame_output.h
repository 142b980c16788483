#pragma once

// Where an edge's frames leave the protocol core.

#include <span>
#include <vector>

#include "core/base/frame.h"

namespace lockstep {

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
  /// As FrameOutput::output returned.
  bool in_time = false;
};

class FrameOutput {
 public:
  virtual ~FrameOutput() = default;

  /// The frame is due. Reads the clock, and returns whether that is within the cue's window. If it
  /// is not, only the outputs that are timed by a stamp get the frame.
  virtual bool output(const Cue& cue) = 0;

  /// Those that its outputs have, but for 0, each once. Every frame is cued for each.
  [[nodiscard]] virtual std::span<const Duration> shifts() const { return {}; }

  /// The next frames of one shift, in order. Should the node be held up, the host may output the
  /// first so many of them, until recall_cues().
  // NOLINTNEXTLINE(performance-unnecessary-value-param): a host that uses them keeps them.
  virtual void lend_cues(Duration /*shift*/, std::vector<Cue> /*cues*/) {}
  virtual std::vector<TakenCue> recall_cues(Duration /*shift*/) { return {}; }
};

}  // namespace lockstep
