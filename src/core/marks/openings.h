#pragma once

// A frame starts with its picture, but a viewer that starts there must first know the tables, which
// came in some earlier frame, and perhaps only once. The source remembers them and signs them with
// the frame, so an edge serves the same bytes however lately it started.

#include "core/marks/codec_headers.h"

namespace lockstep {

class Openings {
 public:
  /// Takes each frame of the input in turn, and returns the packets that belong in front of it.
  Bytes add(ByteView frame, bool keyframe);

 private:
  struct Counters {
    unsigned pat = 0;
    unsigned pmt = 0;
  };

  ts::Tables tables_;
  Counters newest_;
  CodecHeaders codec_headers_;
};

}  // namespace lockstep
