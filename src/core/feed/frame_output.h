#pragma once

#include <vector>

#include "core/base/frame.h"

namespace lockstep {

/// A frame, and the window in which its write must start.
struct Cue {
  FramePtr frame;
  LocalTime due{};
  LocalTime latest{};
};

/// Where an edge's frames leave the protocol core.
class FrameOutput {
 public:
  virtual ~FrameOutput() = default;

  /// The frame is due. Reads the clock, and unless that is past `latest` writes the frame. Returns
  /// whether it did.
  virtual bool output(const FramePtr& frame, LocalTime due, LocalTime latest) = 0;

  /// The next frames, in order. Should the node be held up, the host may output any of them in its
  /// window, until recall_cues().
  // NOLINTNEXTLINE(performance-unnecessary-value-param): a host that uses them keeps them.
  virtual void lend_cues(std::vector<Cue> /*cues*/) {}
  /// Returns those that the host has output.
  virtual std::vector<Cue> recall_cues() { return {}; }
};

}  // namespace lockstep
