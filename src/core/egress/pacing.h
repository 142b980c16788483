#pragma once

// Spreads a frame evenly over its span, for decoders that recover their clock from when PCRs
// arrive.

#include "core/base/frame.h"

namespace lockstep {

/// One datagram of a paced frame.
struct Slice {
  size_t bytes = 0;
  /// From the frame's deadline.
  Duration delay{};
};

enum class Cuts : std::uint8_t {
  /// A PCR always leads its datagram, so some datagrams are short.
  kBeforeEachPcr,
  /// As without pacing, which RTP's numbers need. A datagram with a PCR waits for that PCR's time,
  /// unless it is the frame's first, which leaves at the deadline.
  kEven,
};

/// The datagram that starts `offset` bytes into the frame.
Slice paced_slice(const Frame& frame, size_t offset, size_t datagram_bytes, Cuts cuts);

}  // namespace lockstep
