#pragma once

// The few fields of a transport packet and a PES header that the relay reads. These are views that
// never alter or reject the bytes, since the feed must reach the edges as it came.

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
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
///
/// Several parts of a source ask the same of every packet. Nearly all packets go on with a picture
/// and have only a header, so each question is answered inline from that where it can be.
class Packet {
 public:
  /// Views the first 188 of `bytes`.
  explicit Packet(ByteView bytes) : bytes_(bytes.first<kPacketBytes>()) {}

  [[nodiscard]] ByteView bytes() const { return bytes_; }
  [[nodiscard]] Pid pid() const { return has_error() ? kNullPid : stated_pid(); }
  /// What the header says, even if it is flagged.
  [[nodiscard]] Pid stated_pid() const { return ((bytes_[1] << 8U) | bytes_[2]) & kNullPid; }
  [[nodiscard]] bool has_error() const { return (bytes_[1] & 0x80U) != 0; }
  /// A PES packet or a table section starts here.
  [[nodiscard]] bool starts_unit() const { return (bytes_[1] & 0x40U) != 0 && has_payload(); }
  [[nodiscard]] bool scrambled() const { return (control() & 0xc0U) != 0; }
  [[nodiscard]] bool has_payload() const { return (control() & 0x10U) != 0; }
  [[nodiscard]] unsigned counter() const { return bytes_[3] & 0x0fU; }
  [[nodiscard]] bool discontinuity() const { return (flags() & 0x80U) != 0; }
  [[nodiscard]] bool random_access() const { return (flags() & 0x40U) != 0; }

  /// Filled up with stuffing, as the last packet of a PES packet nearly always is.
  [[nodiscard]] bool padded() const { return has_adaptation() && has_stuffing(); }
  [[nodiscard]] std::optional<Ticks> pcr() const {
    if ((flags() & kPcrFlag) == 0 || bytes_[4] <= kPcrBytes) return std::nullopt;
    return read_pcr();
  }
  [[nodiscard]] ByteView payload() const {
    if (!has_payload()) return {};
    return bytes_.subspan(has_adaptation() ? std::min(5 + size_t{bytes_[4]}, kPacketBytes) : 4);
  }

 private:
  static constexpr unsigned kPcrFlag = 0x10;
  static constexpr size_t kPcrBytes = 6;

  [[nodiscard]] bool has_stuffing() const;
  [[nodiscard]] Ticks read_pcr() const;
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

/// The head of the PES packet with which `payload` starts, if it does.
std::optional<PesStart> read_pes_start(ByteView payload);

/// The head of the PES packet that starts in `packet`, if one does and is not scrambled.
inline std::optional<PesStart> pes_start(const Packet& packet) {
  if (!packet.starts_unit() || packet.scrambled()) return std::nullopt;
  return read_pes_start(packet.payload());
}

/// A PID's last packet with a payload, by which a duplicate is known. A copy costs less than a
/// hash.
class LastPayload {
 public:
  void keep(const Packet& packet) {
    std::memcpy(bytes_.data(), packet.bytes().data(), kPacketBytes);
  }
  [[nodiscard]] bool is_in(const Packet& packet) const;

 private:
  std::array<std::uint8_t, kPacketBytes> bytes_{};
};

}  // namespace lockstep::ts
