#include "core/marks/marks.h"

#include "core/base/message.h"

namespace lockstep {

void Marks::step_by(StreamTime step) {
  const size_t part_before = part();
  // Time stamps that stand still must not make a part without end.
  position += frame_in_part + 1 == kUncounted ? std::max(step, part_length) : step;
  frame_in_part = part() == part_before ? std::min<int>(frame_in_part + 1, kUncounted) : 0;
}

bool Marks::is_sound() const {
  const auto fits_in_segment = [](StreamTime time) {
    return time >= 0s && time <= kLongestSegment;
  };
  return fits_in_segment(position) && fits_in_segment(previous.length) &&
         part_length >= kUsualPartLength && part_length <= kPartTarget &&
         target_seconds <= kLongestSegment.count();
}

std::optional<Marks> marks_of(const Frame& frame) {
  const std::optional<Marks> marks = decode_body<Marks>(frame.marks);
  return marks && marks->is_sound() ? marks : std::nullopt;
}

}  // namespace lockstep
