#pragma once

#include <optional>
#include <string>

#include "core/base/event.h"
#include "core/base/frame.h"

namespace lockstep {

/// Logs which of one feed's frames an edge keeps from an output for want of the decisions that bind
/// them (core/control/notice.h): a line when that begins, and one when it ends.
class HoldLog {
 public:
  /// `whom` is "the channel", or a taker's name.
  explicit HoldLog(std::string whom) : whom_(std::move(whom)) {}

  /// For each frame, in order.
  void note(EventSink& events, const Frame& frame, bool is_held);

 private:
  std::string whom_;
  std::optional<FrameNumber> first_;
  FrameNumber last_ = 0;
  Epoch epoch_ = 0;
};

}  // namespace lockstep
