#pragma once

// Turns one sender's datagrams into the stream's bytes, whatever transport brought them. If the
// sender opens with RTP, this strips the headers, restores the order and counts losses; otherwise
// the datagrams pass as they are.
//
// Packets of another payload type, such as RTCP and FEC, are ignored. Numbers that make no sense
// are taken for a new count and not for a new stream, since gateways renumber in mid-picture and
// the stream itself shows when it restarts. But a slow path may bring old packets for seconds, so
// a number opens a count at once only if it has just been used for another packet. Otherwise the
// present count must first fall silent.

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "core/input/chunk.h"
#include "core/input/recent_packets.h"

namespace lockstep::io {

class RtpUnwrapper {
 public:
  /// How long a missing packet is waited for.
  static constexpr Duration kPatience = 50ms;

  explicit RtpUnwrapper(ChunkHandler deliver) : deliver_(std::move(deliver)) {}

  void add(Chunk datagram);
  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const;

 private:
  /// A packet's payload, with what its header said.
  struct Numbered {
    std::uint32_t source = 0;
    std::uint16_t sequence = 0;
    Chunk chunk;
  };
  struct Passed {
    LocalTime arrived{};
    bool came = false;
  };

  enum class Fit : std::uint8_t { kInCount, kOld, kNewCount, kRival };

  void recognize(const Chunk& datagram, const std::optional<RtpPacket>& packet);
  void add_numbered(Numbered packet);
  [[nodiscard]] Fit fit_of(const Numbered& packet) const;
  [[nodiscard]] std::int64_t ahead_of(const Numbered& packet) const;
  void start_count(Numbered& first, Join join);
  /// Passes on the first held packet, whatever is missing before it, and those that follow it.
  void release_run();
  void release_all();

  static constexpr Duration kMemory = 10s;

  ChunkHandler deliver_;
  RecentPackets recent_{kMemory};
  bool is_rtp_ = false;
  std::uint8_t payload_type_ = 0;
  /// Since the sender's start or its last pause, nothing has shown whether it sends RTP.
  bool undecided_ = true;
  /// Of the last datagram that was of use.
  LocalTime last_arrival_ = kLongAgo;
  std::optional<std::uint32_t> source_;
  /// Sequence numbers, unwrapped.
  std::int64_t expected_ = 0;
  std::map<std::int64_t, Chunk> held_;
  /// The numbers just before the expected one, over the last ten seconds or so.
  std::deque<Passed> passed_;
  /// Packets of another source or count, which takes over if this one stays silent.
  std::vector<Numbered> rivals_;
};

}  // namespace lockstep::io
