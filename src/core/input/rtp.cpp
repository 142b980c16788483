#include "core/input/rtp.h"

#include "core/ts/packet.h"

namespace lockstep::io {
namespace {

constexpr std::uint8_t kTransportStreamPayload = 33;

}  // namespace

bool RtpPacket::carries_transport_stream() const {
  return payload.size() >= ts::kPacketBytes && payload[0] == ts::kSyncByte &&
         (payload_type == kTransportStreamPayload || payload.size() % ts::kPacketBytes == 0);
}

bool is_rtcp(ByteView datagram) {
  return datagram.size() >= 4 && datagram[0] >> 6U == 2 && datagram[1] >= 192 &&
         datagram[1] <= 223 && 4 * (1 + ts::big_endian(datagram.subspan(2, 2))) <= datagram.size();
}

std::optional<RtpPacket> parse_rtp(ByteView datagram) {
  if (datagram.size() < sizeof(RtpHeader) || datagram[0] >> 6U != 2 || is_rtcp(datagram))
    return std::nullopt;

  const size_t fixed = sizeof(RtpHeader) + (size_t{4} * (datagram[0] & 0x0fU));
  size_t start = fixed;
  if ((datagram[0] & 0x10U) != 0) {
    if (start + 4 > datagram.size()) return std::nullopt;
    start += 4 + (4 * ts::big_endian(datagram.subspan(start + 2, 2)));
  }
  const size_t padding = (datagram[0] & 0x20U) != 0 ? datagram.back() : 0;
  if (start + padding > datagram.size()) return std::nullopt;
  return RtpPacket{.payload_type = static_cast<std::uint8_t>(datagram[1] & 0x7fU),
                   .sequence = static_cast<std::uint16_t>(ts::big_endian(datagram.subspan(2, 2))),
                   .source = static_cast<std::uint32_t>(ts::big_endian(datagram.subspan(8, 4))),
                   .stamp = static_cast<std::uint32_t>(ts::big_endian(datagram.subspan(4, 4))),
                   .extension = datagram.subspan(fixed, start - fixed),
                   .payload = datagram.subspan(start, datagram.size() - start - padding)};
}

RtpHeader rtp_header(std::uint16_t sequence, std::uint32_t stamp, std::uint32_t source) {
  RtpHeader header{0x80, kTransportStreamPayload};
  const auto put = [&header](size_t end, size_t size, std::uint64_t value) {
    for (size_t i = 1; i <= size; ++i, value >>= 8U) header[end - i] = value & 0xffU;
  };
  put(4, 2, sequence);
  put(8, 4, stamp);
  put(12, 4, source);
  return header;
}

}  // namespace lockstep::io
