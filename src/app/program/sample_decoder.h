#pragma once

// Decodes a sample in a run of ffmpeg of its own, which gets only processor time that nothing else
// wants. Whatever the stream does to that process, the next sample starts afresh.

#include "core/content/judge.h"
#include "core/content/sampler.h"

namespace lockstep {

struct SampleLook {
  DecodedSample decoded;
  bool is_slate = false;
  /// Empty if the sample has no picture.
  std::string jpeg;
  /// Tracks that ffmpeg cannot decode, such as data in place of sound. They are not judged.
  std::vector<ts::Pid> undecoded;
};

/// Blocks. Throws std::runtime_error if ffmpeg is not installed, decodes no track, or gets no time.
SampleLook decode_sample(const ContentSample& sample);

}  // namespace lockstep
