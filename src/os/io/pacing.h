#pragma once

#include "core/base/frame.h"

namespace lockstep::io {

/// One datagram of a paced frame.
struct Slice {
  size_t bytes = 0;
  /// From the frame's deadline.
  Duration delay{};
};

/// The datagram that starts `offset` bytes into the frame, which is spread evenly over its span.
/// A PCR always leads its datagram: anywhere else it would leave early by the packets before it.
Slice paced_slice(const Frame& frame, size_t offset, size_t datagram_bytes);

}  // namespace lockstep::io
