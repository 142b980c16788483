#include "core/marks/marks.h"

#include "core/base/codec.h"

namespace lockstep {

std::optional<Marks> marks_of(const Frame& frame) {
  const auto fits_in_segment = [](StreamTime time) {
    return time >= 0s && time <= kLongestGroup + kOverTarget;
  };
  const std::optional<Marks> marks = decode<Marks>(frame.marks);
  const bool sound = marks && fits_in_segment(marks->position) &&
                     fits_in_segment(marks->previous.length) &&
                     marks->part_length >= kUsualPartLength && marks->part_length <= kPartTarget &&
                     marks->target_seconds <= kLongestGroup.count();
  return sound ? marks : std::nullopt;
}

}  // namespace lockstep
