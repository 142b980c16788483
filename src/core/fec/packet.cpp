#include "core/fec/packet.h"

#include <bitstream/smpte/2022_1_fec.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "core/input/rtp.h"
#include "core/ts/packet.h"

namespace lockstep::fec {
namespace {

constexpr size_t kRtpBytes = sizeof(io::RtpHeader);
constexpr std::uint16_t kVersionBits = 0xc000;
constexpr std::uint16_t kRtpVersion = 0x8000;
constexpr std::uint16_t kPayloadTypeBits = 0x007f;
/// The standard fixes it, and sets the SSRC to 0.
constexpr std::uint16_t kFecPayloadType = 96;

using FecHeader = std::array<std::uint8_t, SMPTE_2022_FEC_HEADER_SIZE>;

std::uint16_t flags_of(ByteView header) { return ts::big_endian(header.first(2)) & ~kVersionBits; }

Bytes begin_datagram(std::uint16_t flags, std::uint16_t sequence, std::uint32_t stamp,
                     std::uint32_t source, size_t body_bytes) {
  Bytes datagram(kRtpBytes + body_bytes);
  std::ranges::copy(io::rtp_header(sequence, stamp, source), datagram.begin());
  datagram[0] = (kRtpVersion | flags) >> 8U;
  datagram[1] = flags & 0xffU;
  return datagram;
}

bool is_all_zero(ByteView bytes) {
  return bytes.empty() ||
         (bytes[0] == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

}  // namespace

void Parity::add(ByteView header, ByteView body) {
  flags_ ^= flags_of(header);
  length_ ^= body.size();
  stamp_ ^= ts::big_endian(header.subspan(4, 4));
  if (body_.size() < body.size()) body_.resize(body.size());
  // Without the plain pointer, the compiler would load the vector's anew after each byte.
  std::uint8_t* const sum = body_.data();
  for (size_t at = 0; at < body.size(); ++at) sum[at] ^= body[at];
}

void Parity::clear() {
  flags_ = length_ = stamp_ = 0;
  body_.clear();
}

bool Parity::is_zero() const {
  return flags_ == 0 && length_ == 0 && stamp_ == 0 && is_all_zero(body_);
}

std::optional<Bytes> Parity::remainder(std::uint16_t sequence, std::uint32_t source) const {
  if (length_ > body_.size() || !is_all_zero(body().subspan(length_))) return std::nullopt;
  Bytes datagram = begin_datagram(flags_, sequence, stamp_, source, length_);
  std::ranges::copy(body().first(length_), datagram.begin() + kRtpBytes);
  return datagram;
}

// As in RFC 2733, the XOR of the payload types is in the FEC header, and that of the other flags
// takes their own place in the RTP header.
Bytes write_packet(const Packet& packet, std::uint16_t sequence, std::uint32_t stamp) {
  const Parity& parity = packet.parity;
  Bytes datagram = begin_datagram((parity.flags() & ~kPayloadTypeBits) | kFecPayloadType, sequence,
                                  stamp, 0, sizeof(FecHeader) + parity.body().size());
  std::uint8_t* header = &datagram[kRtpBytes];
  smpte_fec_set_snbase_low(header, packet.first);
  smpte_fec_set_length_rec(header, parity.length());
  smpte_fec_set_extension(header);
  smpte_fec_set_pt_recovery(header, parity.flags() & kPayloadTypeBits);
  smpte_fec_set_ts_recovery(header, parity.stamp());
  if (packet.is_row) smpte_fec_set_d(header);
  smpte_fec_set_offset(header, packet.step);
  smpte_fec_set_na(header, packet.count);
  std::ranges::copy(parity.body(), header + sizeof(FecHeader));
  return datagram;
}

std::optional<Packet> parse_packet(ByteView datagram) {
  FecHeader copy{};
  if (datagram.size() <= kRtpBytes + copy.size() ||
      (ts::big_endian(datagram.first(2)) & kVersionBits) != kRtpVersion) {
    return std::nullopt;
  }
  std::uint8_t* header = copy.data();
  std::ranges::copy(datagram.subspan(kRtpBytes, copy.size()), header);
  if (!smpte_fec_check_extension(header) || smpte_fec_check_n(header) ||
      smpte_fec_get_mask(header) != 0 || smpte_fec_get_type(header) != 0 ||
      smpte_fec_get_offset(header) == 0 || smpte_fec_get_na(header) == 0) {
    return std::nullopt;
  }
  const auto flags = static_cast<std::uint16_t>((flags_of(datagram) & ~kPayloadTypeBits) |
                                                smpte_fec_get_pt_recovery(header));
  return Packet{.is_row = smpte_fec_check_d(header),
                .first = smpte_fec_get_snbase_low(header),
                .step = smpte_fec_get_offset(header),
                .count = smpte_fec_get_na(header),
                .parity{flags, smpte_fec_get_length_rec(header), smpte_fec_get_ts_recovery(header),
                        datagram.subspan(kRtpBytes + copy.size())}};
}

}  // namespace lockstep::fec
