#pragma once

// RTP as it carries a transport stream. It is recognised by its bytes and not by the URL, since
// gateways send it over UDP, SRT and RIST alike.

#include <array>
#include <optional>

#include "core/base/bytes.h"
#include "core/base/time.h"

namespace lockstep::io {

struct RtpPacket {
  std::uint8_t payload_type = 0;
  std::uint16_t sequence = 0;
  std::uint32_t source = 0;
  std::uint32_t stamp = 0;
  /// With its own header, or empty.
  ByteView extension;
  ByteView payload;

  [[nodiscard]] bool carries_transport_stream() const;
};

std::optional<RtpPacket> parse_rtp(ByteView datagram);

using RtpHeader = std::array<std::uint8_t, 12>;
/// For a transport stream. `stamp` counts at 90 kHz.
RtpHeader rtp_header(std::uint16_t sequence, std::uint32_t stamp, std::uint32_t source);

/// An RTP sender's reports, which may come to the same port from another.
bool is_rtcp(ByteView datagram);

}  // namespace lockstep::io
