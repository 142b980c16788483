#pragma once

// A symbol is the unit of repair: one packet's worth of one frame, behind a header that is repaired
// with it. The source numbers the symbols of an epoch in one sequence.

#include <algorithm>
#include <cstdint>

#include "core/base/codec.h"
#include "core/base/frame.h"
#include "core/link/links.h"

namespace lockstep {

using Seq = std::uint64_t;
/// Counts the feed packets that a server has sent to a child over one path.
using LinkNumber = std::uint64_t;
using Millis16 = std::chrono::duration<std::uint16_t, std::milli>;

/// Counters start just short of their 32-bit wrap on the wire, so that every run crosses it.
inline constexpr std::uint64_t kFirstCount = (std::uint64_t{1} << 32U) - 3000;
inline constexpr std::uint16_t kFirstShortCount = UINT16_MAX - 30;

inline constexpr Duration kMinLatency = 20ms;
inline constexpr Duration kMaxLatency = 10s;

/// The number nearest to `near` whose low 32 bits are `low`.
constexpr std::uint64_t unwrap(std::uint32_t low, std::uint64_t near) {
  const auto step = static_cast<std::int32_t>(low - static_cast<std::uint32_t>(near));
  return near + static_cast<std::uint64_t>(std::int64_t{step});
}

/// The low 24 bits of a counter, for the head of every packet. A receiver is never millions behind.
struct Low24 {
  Low24() = default;
  constexpr Low24(std::uint64_t number)
      : low(static_cast<std::uint16_t>(number)), high(static_cast<std::uint8_t>(number >> 16U)) {}

  /// The number nearest to `near` that ends in them.
  [[nodiscard]] constexpr std::uint64_t nearest_to(std::uint64_t near) const {
    const std::uint32_t bits = (std::uint32_t{high} << 16U) | low;
    const auto step = static_cast<std::int32_t>((bits - static_cast<std::uint32_t>(near)) << 8U);
    return near + static_cast<std::uint64_t>(std::int64_t{step} / 256);
  }
  [[nodiscard]] constexpr Low24 next() const { return nearest_to(0) + 1; }

  std::uint16_t low = 0;
  std::uint8_t high = 0;

  bool operator==(const Low24&) const = default;
  static auto fields(auto& self) { return std::tie(self.low, self.high); }
};

/// Rounds up, and saturates.
constexpr Millis16 to_millis16(Duration span) {
  return Millis16{static_cast<std::uint16_t>(std::clamp<std::int64_t>(
      std::chrono::ceil<std::chrono::milliseconds>(span).count(), 0, UINT16_MAX))};
}

struct SymbolHeader {
  static constexpr size_t kBytes = 10;

  std::uint16_t payload_bytes = 0;
  /// The frame's last symbol.
  bool last = false;
  bool keyframe = false;
  /// Its place in the frame.
  std::uint16_t index = 0;
  /// To the microsecond.
  FeedTime capture{};
  Millis16 latency{};

  [[nodiscard]] FeedTime deadline() const { return capture + latency; }

  void write(Writer& writer) const {
    writer.put(static_cast<std::uint16_t>(payload_bytes | (last ? kLastBit : 0U) |
                                          (keyframe ? kKeyframeBit : 0U)));
    writer.put(index);
    writer.put(static_cast<std::uint32_t>(capture.time_since_epoch() / 1us));
    writer.put(latency);
  }

  /// `near` is within half an hour of the capture time.
  static SymbolHeader read(Reader& reader, FeedTime near) {
    const auto packed = reader.take<std::uint16_t>();
    const auto index = reader.take<std::uint16_t>();
    const std::uint64_t micros = unwrap(reader.take<std::uint32_t>(),
                                        static_cast<std::uint64_t>(near.time_since_epoch() / 1us));
    return {.payload_bytes = static_cast<std::uint16_t>(packed & (kKeyframeBit - 1)),
            .last = (packed & kLastBit) != 0,
            .keyframe = (packed & kKeyframeBit) != 0,
            .index = index,
            .capture = FeedTime{static_cast<std::int64_t>(micros) * 1us},
            .latency = reader.take<Millis16>()};
  }

 private:
  static constexpr unsigned kLastBit = 0x8000;
  static constexpr unsigned kKeyframeBit = 0x4000;
};

/// What precedes the symbol in a data message, and at most in a parity message.
inline constexpr size_t kDataHeadBytes = 11;
inline constexpr size_t kParityHeadBytes = kDataHeadBytes + 2 + 32;

/// The largest symbol whose parity still fits in an IP packet of `packet_bytes`.
constexpr size_t symbol_bytes_for(size_t packet_bytes) {
  return packet_bytes - kIpUdpBytes - kSealBytes - kFeedTagBytes - kParityHeadBytes;
}

/// What a message costs on the wire.
constexpr size_t wire_bytes(size_t message_bytes) {
  return message_bytes + kFeedTagBytes + kSealBytes + kIpUdpBytes;
}

}  // namespace lockstep
