#include "os/io/pacing.h"

#include <algorithm>

#include "core/ts/packet.h"

namespace lockstep::io {

Slice paced_slice(const Frame& frame, size_t offset, size_t datagram_bytes) {
  const ByteView rest = ByteView(frame.bytes).subspan(offset);
  size_t bytes = std::min(rest.size(), datagram_bytes);
  for (size_t at = ts::kPacketBytes; at + ts::kPacketBytes <= bytes; at += ts::kPacketBytes) {
    if (ts::Packet(rest.subspan(at)).pcr()) bytes = at;
  }
  const Duration span = std::clamp<Duration>(frame.traits.span, 0s, 1s);
  return {bytes, span * static_cast<std::int64_t>(offset) / std::ssize(frame.bytes)};
}

}  // namespace lockstep::io
