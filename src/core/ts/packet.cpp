#include "core/ts/packet.h"

#include <algorithm>

#include "core/ts/xxh3.h"

namespace lockstep::ts {
namespace {

constexpr unsigned kOriginalPcrFlag = 0x08;
constexpr unsigned kSplicePointFlag = 0x04;
constexpr unsigned kPrivateDataFlag = 0x02;
constexpr unsigned kExtensionFlag = 0x01;
/// The PES packet's length counts from here.
constexpr size_t kPesPrefixBytes = 6;
constexpr size_t kPesHeaderBytes = 9;
constexpr size_t kStampBytes = 5;

/// 33 bits, in groups of 3, 15 and 15 with a marker bit after each.
Ticks read_stamp(ByteView bytes) {
  const std::uint64_t bits = big_endian(bytes.first(kStampBytes));
  const std::uint64_t stamp =
      (((bits >> 33U) & 7U) << 30U) | (((bits >> 17U) & 0x7fffU) << 15U) | ((bits >> 1U) & 0x7fffU);
  return static_cast<Ticks>(stamp) * 300;
}

}  // namespace

size_t hash_of(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

bool Packet::has_stuffing() const {
  if (flags() == 0) return true;
  size_t end = 6;
  if ((flags() & kPcrFlag) != 0) end += kPcrBytes;
  if ((flags() & kOriginalPcrFlag) != 0) end += kPcrBytes;
  if ((flags() & kSplicePointFlag) != 0) ++end;
  for (const unsigned flag : {kPrivateDataFlag, kExtensionFlag}) {
    if ((flags() & flag) != 0 && end < kPacketBytes) end += 1 + size_t{bytes_[end]};
  }
  return end < 5 + size_t{bytes_[4]};
}

Ticks Packet::read_pcr() const {
  const std::uint64_t bits = big_endian(bytes_.subspan(6, kPcrBytes));
  return static_cast<Ticks>(((bits >> 15U) * 300) + (bits & 0x1ffU));
}

bool LastPayload::is_in(const Packet& packet) const {
  const Packet last(bytes_);
  return last.has_payload() && std::ranges::equal(last.payload(), packet.payload());
}

bool PesStart::is_video() const {
  if ((stream_id & 0xf0U) == 0xe0) return true;
  // AV1, VC-1, JPEG 2000 and JPEG XS share these ids with sound and data, none of which begins as
  // their pictures do.
  constexpr std::uint8_t kPrivateId = 0xbd;
  constexpr std::uint8_t kExtendedId = 0xfd;
  if ((stream_id != kPrivateId && stream_id != kExtendedId) || data.size() < 8) return false;
  return big_endian(data.first(3)) == 1 || big_endian(data.first(4)) == 1 ||
         text_of(data).starts_with("elsm") || text_of(data).substr(4).starts_with("jxes");
}

bool is_whole_packets(ByteView bytes) {
  bool is_whole = bytes.size() % kPacketBytes == 0;
  for_each_packet(bytes, [&](const Packet& packet) { is_whole &= packet.bytes()[0] == kSyncByte; });
  return is_whole;
}

std::optional<PesStart> read_pes_start(ByteView payload) {
  if (payload.size() < kPesHeaderBytes || big_endian(payload.first(3)) != 1) return std::nullopt;

  PesStart start{.stream_id = payload[3]};
  if (const size_t length = big_endian(payload.subspan(4, 2)); length > 0) {
    start.size = kPesPrefixBytes + length;
  }
  if ((payload[6] & 0xc0U) != 0x80) return start;
  const ByteView rest = payload.subspan(kPesHeaderBytes);
  const size_t field_bytes = std::min<size_t>(payload[8], rest.size());
  start.data = rest.subspan(field_bytes);

  const unsigned stamps = payload[7] >> 6U;
  if (stamps >= 2 && field_bytes >= kStampBytes) start.pts = read_stamp(rest);
  if (stamps == 2) start.dts = start.pts;
  if (stamps == 3 && field_bytes >= 2 * kStampBytes)
    start.dts = read_stamp(rest.subspan(kStampBytes));
  return start;
}

}  // namespace lockstep::ts
