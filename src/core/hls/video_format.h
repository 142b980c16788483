#pragma once

// What a video's sequence header says of it. A multivariant playlist must name each rendition's
// codec and size, and the header is also the only place that says how high the rate may go.

#include <string>

#include "core/ts/tables.h"

namespace lockstep {

struct VideoFormat {
  /// Reads the first sequence header in `stream`, which is part of an elementary stream. Nothing if
  /// there is none, or it is cut short before the picture's size.
  static std::optional<VideoFormat> read(ts::VideoCodec codec, ByteView stream);

  /// As RFC 6381 spells it, such as "avc1.64001f".
  std::string codec;
  std::uint32_t width = 0;
  std::uint32_t height = 0;
  /// Whole pictures a second, or 0 if the header does not say.
  double frame_rate = 0;
  /// The transfer characteristics of H.273, of which 16 is PQ and 18 is HLG.
  std::uint8_t transfer = 0;
  /// The highest rate that its profile and level allow, or 0 if they are unknown.
  double level_bps = 0;
  /// The rate and the size of the decoder's buffer that the encoder promises to keep to, or 0.
  double promised_bps = 0;
  double buffer_bits = 0;

  bool operator==(const VideoFormat&) const = default;
};

}  // namespace lockstep
