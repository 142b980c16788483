#pragma once

// Linux can take a run of equal datagrams as one message, and cut it up late (UDP_SEGMENT).

#include <cerrno>
#include <cstddef>
#include <string>
#include <vector>

namespace lockstep {

/// Newer kernels take 128.
inline constexpr size_t kMostSegments = 64;
/// What fits in one IPv6 packet.
inline constexpr size_t kMostSegmentedBytes = 65'487;

/// Whether a run that failed with this errno may still go as single datagrams. EIO: the card has no
/// checksum offload, or IPsec is in the way. EINVAL or EMSGSIZE, by the kernel's version: a segment
/// is larger than the route's MTU, and only a lone datagram may be fragmented.
inline bool refuses_to_segment(int error) {
  return error == EIO || error == EINVAL || error == EMSGSIZE;
}

/// Whether the kernel has to cut runs up itself for the interface with this index.
bool kernel_segments_for(int interface);

/// The running interfaces for which the kernel has to cut runs up itself.
std::vector<std::string> cards_that_do_not_segment();

}  // namespace lockstep
