#include "core/source/intake.h"

#include "core/base/codec.h"

namespace lockstep {

void Intake::begin_frame(LocalTime now, LocalTime capture) {
  newest_at_ = now;
  frames_.push_back({.capture = capture});
}

void Intake::add_bytes(LocalTime /*now*/, ByteView bytes, bool keyframe) {
  Writer(frames_.back().bytes).raw(bytes);
  frames_.back().traits.keyframe = keyframe;
}

void Intake::end_frame(LocalTime now, const FrameTraits& traits) {
  // The frame in which the source first heard the stream has no head, through no fault of the path.
  if (traits.damaged && end_serial() > 1) damaged_at_ = now;
  frames_.back().traits = traits;
  frames_.back().opening = openings_.add(frames_.back().bytes, traits.keyframe);
  frames_.back().ended = true;
}

void Intake::drop_before(LocalTime capture, Serial keep) {
  while (begin_ < std::min(keep, end_serial()) && frames_.front().ended &&
         frames_.front().capture < capture) {
    frames_.pop_front();
    ++begin_;
  }
}

}  // namespace lockstep
