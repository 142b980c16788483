#pragma once

// Which encoder a frame is from. It is signed as the tail of the frame's marks, where nodes that
// know nothing of it pass it on unread.

#include "core/base/codec.h"
#include "core/hls/marks.h"

namespace lockstep {

/// The epoch in which an encoder first cut in. A feed's first encoder has no mark.
enum class EncoderId : Epoch { kFirst = 0 };

/// At a change of encoder. A scrambled stream may never show a keyframe.
inline constexpr Duration kLongestWaitForKeyframe = 5s;

inline void mark_encoder(Frame& frame, EncoderId encoder) {
  if (encoder != EncoderId::kFirst) Writer(frame.marks).raw(encode(encoder));
}

inline EncoderId encoder_of(const Frame& frame) {
  Reader reader(frame.marks);
  if (reader.take<Marks>().opens_segment()) reader.take<TablesMark>();
  return decode<EncoderId>(reader.rest()).value_or(EncoderId::kFirst);
}

}  // namespace lockstep
