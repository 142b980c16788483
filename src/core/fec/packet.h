#pragma once

// One FEC datagram: which media datagrams it protects, and their XOR.

#include <optional>

#include "core/base/bytes.h"

namespace lockstep::fec {

/// The XOR of some RTP datagrams, without their sequence numbers and sources. Shorter ones count as
/// padded with zeros.
class Parity {
 public:
  Parity() = default;
  Parity(std::uint16_t flags, std::uint16_t length, std::uint32_t stamp, ByteView body)
      : flags_(flags), length_(length), stamp_(stamp), body_(body.begin(), body.end()) {}

  /// `header` is the 12 fixed bytes of a datagram, and `body` is all that follows them.
  void add(ByteView header, ByteView body);
  /// Keeps its memory.
  void clear();
  /// True once a sender's parity has had all of its datagrams added again.
  [[nodiscard]] bool is_zero() const;
  /// The one datagram that is left in it, or nothing if these bytes cannot be a datagram.
  [[nodiscard]] std::optional<Bytes> remainder(std::uint16_t sequence, std::uint32_t source) const;

  /// The first 16 bits of the RTP header, without the version.
  [[nodiscard]] std::uint16_t flags() const { return flags_; }
  [[nodiscard]] std::uint16_t length() const { return length_; }
  [[nodiscard]] std::uint32_t stamp() const { return stamp_; }
  [[nodiscard]] ByteView body() const { return body_; }

 private:
  std::uint16_t flags_ = 0;
  std::uint16_t length_ = 0;
  std::uint32_t stamp_ = 0;
  Bytes body_;
};

struct Packet {
  bool is_row = false;
  /// It protects `count` datagrams, whose sequence numbers are `step` apart from `first` on.
  std::uint16_t first = 0;
  std::uint8_t step = 1;
  std::uint8_t count = 0;
  Parity parity;
};

/// `sequence` and `stamp` are for the FEC datagram's own RTP header.
Bytes write_packet(const Packet& packet, std::uint16_t sequence, std::uint32_t stamp);
/// Nothing if it is not the XOR kind of SMPTE ST 2022-1.
std::optional<Packet> parse_packet(ByteView datagram);

}  // namespace lockstep::fec
