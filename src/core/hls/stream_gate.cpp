#include "core/hls/stream_gate.h"

namespace lockstep {
namespace {

/// A longer time between two frames is a pause of the feed.
constexpr Duration kLongestStep = 2s;

}  // namespace

StreamGate::Verdict StreamGate::admit(const Frame& frame) {
  const bool unbroken = is_unbroken(frame);
  Last next{frame.epoch, frame.number, frame.capture, frame.stamp, last_ ? last_->step : 0s};
  if (unbroken) {
    const Duration passed = frame.capture - last_->capture;
    if (passed <= kLongestStep) seen_without_start_ += passed;
    const StreamTime step = stamps_apart(last_->stamp, frame.stamp);
    if (step > 0s) next.step = step;
  }
  next.digest = short_digest(frame.digest);
  last_ = next;
  if (!frame.opening.empty()) opening_ = frame.opening;

  const bool has_no_keyframes = seen_without_start_ > kLongestGroup;
  is_open_ = (is_open_ && unbroken) || frame.traits.keyframe || has_no_keyframes;
  // Only the frame's own opening has the right counters, but a feed may have no tables at all.
  if (has_no_keyframes || (frame.traits.keyframe && frame.opening == opening_)) {
    seen_without_start_ = {};
    return Verdict::kStart;
  }
  return is_open_ ? Verdict::kGoOn : Verdict::kLeaveOut;
}

bool StreamGate::is_unbroken(const Frame& frame) const {
  if (!last_ || frame.traits.discontinuity) return false;
  const bool is_joined = frame.epoch != last_->epoch && frame.follows(last_->digest);
  if (frame.number != last_->number + 1 && !is_joined) return false;
  const StreamTime step = stamps_apart(last_->stamp, frame.stamp);
  if (is_next_picture(step, last_->step)) return true;
  // Two leaders may number one picture differently, so across epochs numbers cannot tell.
  if (frame.epoch != last_->epoch && step > 0s && !is_joined) return false;
  return marks_of(frame).value_or(Marks{}).skip != Marks::Skip::kLoss;
}

}  // namespace lockstep
