#include "core/egress/pacing.h"

#include <algorithm>

#include "core/ts/packet.h"

namespace lockstep {
namespace {

/// Where the first PCR at or after `from` lies, if there is one.
std::optional<size_t> find_pcr(ByteView datagram, size_t from) {
  for (size_t at = from; at + ts::kPacketBytes <= datagram.size(); at += ts::kPacketBytes) {
    if (ts::Packet(datagram.subspan(at)).pcr()) return at;
  }
  return std::nullopt;
}

}  // namespace

Slice paced_slice(const Frame& frame, size_t offset, size_t datagram_bytes, Cuts cuts) {
  const ByteView rest = ByteView(frame.bytes).subspan(offset);
  const ByteView datagram = rest.first(std::min(rest.size(), datagram_bytes));
  const auto time_of = [&frame](size_t place) {
    const Duration span = std::clamp<Duration>(frame.traits.span, 0s, 1s);
    return span * static_cast<std::int64_t>(place) / std::ssize(frame.bytes);
  };
  if (cuts == Cuts::kBeforeEachPcr) {
    return {find_pcr(datagram, ts::kPacketBytes).value_or(datagram.size()), time_of(offset)};
  }
  return {datagram.size(), offset == 0 ? 0s : time_of(offset + find_pcr(datagram, 0).value_or(0))};
}

}  // namespace lockstep
