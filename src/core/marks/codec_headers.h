#pragma once

// H.264 and HEVC decoders need parameter sets before any picture. Most encoders repeat them in each
// keyframe, but some send them once, and a viewer that joins later would never get a picture.

#include <map>

#include "core/ts/tables.h"

namespace lockstep {

class CodecHeaders {
 public:
  /// Takes each frame in turn. For a keyframe that lacks the headers, returns packets of `video`
  /// that hold the last ones seen.
  Bytes add(ByteView frame, bool keyframe, const ts::Stream& video);

 private:
  ts::Stream video_;
  /// With their start codes, by type of NAL unit, which is also the order that a decoder needs.
  std::map<unsigned, Bytes> newest_;
};

}  // namespace lockstep
