#pragma once

#include <array>
#include <map>
#include <optional>

#include "os/io/chunk.h"

namespace lockstep::io {

struct RtpPacket {
  std::uint8_t payload_type = 0;
  std::uint16_t sequence = 0;
  std::uint32_t source = 0;
  ByteView payload;

  [[nodiscard]] bool carries_transport_stream() const;
};

std::optional<RtpPacket> parse_rtp(ByteView datagram);

using RtpHeader = std::array<std::uint8_t, 12>;
/// For a transport stream that is sent at `time`.
RtpHeader rtp_header(std::uint16_t sequence, LocalTime time, std::uint32_t source);

/// Turns one sender's datagrams into the stream's bytes. If the sender opens with RTP, it strips
/// the headers, restores the order and marks losses; otherwise they pass as they are.
class RtpUnwrapper {
 public:
  /// How long a missing packet is waited for.
  static constexpr Duration kPatience = 50ms;

  explicit RtpUnwrapper(ChunkHandler deliver) : deliver_(std::move(deliver)) {}

  void add(Chunk datagram);
  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const;

 private:
  void recognize(const Chunk& datagram, const std::optional<RtpPacket>& packet);
  void add_rtp(const RtpPacket& packet, const Chunk& datagram);
  /// Passes on the first held packet, whatever is missing before it, and those that follow it.
  void release_run();
  void release_all();

  ChunkHandler deliver_;
  bool is_rtp_ = false;
  /// Since the sender's start or its last pause, nothing has shown whether it sends RTP.
  bool undecided_ = true;
  /// Of the last datagram that was of use.
  LocalTime last_arrival_ = kLongAgo;
  std::optional<std::uint32_t> source_;
  /// Sequence numbers, unwrapped.
  std::int64_t expected_ = 0;
  std::map<std::int64_t, Chunk> held_;
};

}  // namespace lockstep::io
