#pragma once

// The few fields of a transport packet and a PES header that the relay reads. These are views that
// never alter or reject the bytes, since the feed must reach the edges as it came.

#include <cstdint>
#include <optional>

#include "core/base/bytes.h"
#include "core/base/time.h"

namespace lockstep::ts {

inline constexpr size_t kPacketBytes = 188;
inline constexpr std::uint8_t kSyncByte = 0x47;

using Pid = std::uint16_t;
inline constexpr Pid kPatPid = 0;
inline constexpr Pid kNullPid = 0x1fff;

/// The stream's 27 MHz clock. PTS and DTS are scaled up to it, so all three wrap at one value.
using Ticks = std::int64_t;
inline constexpr Ticks kTicksPerSecond = 27'000'000;
inline constexpr Ticks kTickWrap = (Ticks{1} << 33U) * 300;

constexpr Ticks wrapped(Ticks ticks) { return ((ticks % kTickWrap) + kTickWrap) % kTickWrap; }
/// The shorter way from one stamp to another, across the wrap.
constexpr Ticks ticks_between(Ticks from, Ticks to) {
  const Ticks ahead = wrapped(to - from);
  return ahead < kTickWrap / 2 ? ahead : ahead - kTickWrap;
}

constexpr Duration to_duration(Ticks ticks) { return Duration{ticks * 1000 / 27}; }

/// Transport streams and RTP are big-endian, unlike our own wire.
constexpr std::uint64_t big_endian(ByteView bytes) {
  std::uint64_t value = 0;
  for (const std::uint8_t byte : bytes) value = (value << 8U) | byte;
  return value;
}

/// For telling whether bytes have come before, within one process.
size_t hash_of(ByteView bytes);

/// A view of one packet. Safe on any 188 bytes.
///
/// Any bit of a packet with its error flag set may be wrong, so nothing may be learnt from it. It
/// therefore reads as a null packet with no payload and no flags.
class Packet {
 public:
  /// Views the first 188 of `bytes`.
  explicit Packet(ByteView bytes) : bytes_(bytes.first<kPacketBytes>()) {}

  [[nodiscard]] ByteView bytes() const { return bytes_; }
  [[nodiscard]] Pid pid() const { return has_error() ? kNullPid : stated_pid(); }
  /// What the header says, even if it is flagged.
  [[nodiscard]] Pid stated_pid() const { return big_endian(bytes_.subspan(1, 2)) & kNullPid; }
  [[nodiscard]] bool has_error() const { return (bytes_[1] & 0x80U) != 0; }
  /// A PES packet or a table section starts here.
  [[nodiscard]] bool starts_unit() const { return (bytes_[1] & 0x40U) != 0 && has_payload(); }
  [[nodiscard]] bool scrambled() const { return (control() & 0xc0U) != 0; }
  [[nodiscard]] bool has_payload() const { return (control() & 0x10U) != 0; }
  [[nodiscard]] unsigned counter() const { return bytes_[3] & 0x0fU; }
  [[nodiscard]] bool discontinuity() const { return (flags() & 0x80U) != 0; }
  [[nodiscard]] bool random_access() const { return (flags() & 0x40U) != 0; }

  /// Filled up with stuffing, as the last packet of a PES packet nearly always is.
  [[nodiscard]] bool padded() const;
  [[nodiscard]] std::optional<Ticks> pcr() const;
  [[nodiscard]] ByteView payload() const;

 private:
  [[nodiscard]] unsigned control() const { return has_error() ? 0 : bytes_[3]; }
  [[nodiscard]] bool has_adaptation() const { return (control() & 0x20U) != 0; }
  [[nodiscard]] unsigned flags() const { return has_adaptation() && bytes_[4] > 0 ? bytes_[5] : 0; }

  std::span<const std::uint8_t, kPacketBytes> bytes_;
};

/// Calls `visit` with each whole packet of `bytes`, which start at a packet.
template <class Visit>
void for_each_packet(ByteView bytes, Visit visit) {
  for (; bytes.size() >= kPacketBytes; bytes = bytes.subspan(kPacketBytes)) visit(Packet(bytes));
}

/// Whether the bytes are packets from end to end.
bool is_whole_packets(ByteView bytes);

struct PesStart {
  std::uint8_t stream_id = 0;
  /// Of the whole PES packet, if the header says. That of video seldom does.
  std::optional<size_t> size;
  std::optional<Ticks> pts;
  /// The PTS where the header has no DTS.
  std::optional<Ticks> dts;
  /// What follows the header in this packet.
  ByteView data;

  /// As far as the packet itself shows, with no tables.
  [[nodiscard]] bool is_video() const;
};

/// The head of the PES packet that starts in `packet`, if one does and is not scrambled.
std::optional<PesStart> pes_start(const Packet& packet);

}  // namespace lockstep::ts
