#pragma once

#include "core/base/frame.h"

namespace lockstep::io {

/// How many messages the playout thread may still send itself. The outputs' own threads send the
/// rest side by side, so that neither a large frame nor a lump of frames makes the next one late.
class DirectAllowance {
 public:
  /// About a millisecond of the kernel's work.
  static constexpr size_t kMessages = 300;

  /// Frames whose windows overlap draw on one allowance.
  size_t& left_at(LocalTime due) {
    if (std::chrono::abs(due - first_due_) > kOutputWindow) {
      first_due_ = due;
      left_ = kMessages;
    }
    return left_;
  }

 private:
  LocalTime first_due_ = kLongAgo;
  size_t left_ = 0;
};

}  // namespace lockstep::io
