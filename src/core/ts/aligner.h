#pragma once

// Finds the packets in a stream of bytes that is cut anywhere.
//
// Five sync bytes in a row show where packets start. From then on a header that names a known PID
// is enough, so bytes between packets cost no packet, however few lie between them.

#include <bitset>
#include <functional>
#include <string_view>

#include "core/ts/packet.h"

namespace lockstep::ts {

class Aligner {
 public:
  /// Gets runs of whole 188-byte packets. Of 192- and 204-byte packets, the extra bytes are
  /// dropped.
  using PacketHandler = std::function<void(ByteView packets)>;
  /// Gets bytes that belong to no packet.
  using JunkHandler = std::function<void(ByteView junk)>;

  struct Gap {
    /// Junk, which may be all that is left of some packets.
    size_t bytes = 0;
    /// The packet before it came in two pieces, so something may be missing from its middle.
    bool follows_split_packet = false;
    /// That packet was cut short, and the start of the next filled it up.
    bool follows_short_packet = false;
  };

  Aligner(PacketHandler on_packets, JunkHandler on_junk);

  void add(ByteView bytes);
  /// Forgets a packet that was begun, and where packets start.
  void reset();

  /// The last bytes that were added, which are not yet known to be a packet or junk.
  [[nodiscard]] size_t held_bytes() const { return held_.size(); }
  /// While the packet handler runs: how many bytes were added after the start of its run.
  [[nodiscard]] size_t bytes_from_run() const { return bytes_from_run_; }
  /// While the packet handler runs: what lay between its run and the packet before.
  [[nodiscard]] const Gap& gap() const { return gap_; }
  /// How far apart packets are; 0 while searching.
  [[nodiscard]] size_t stride() const { return stride_; }

 private:
  /// These return what must wait for more bytes.
  ByteView consume(ByteView bytes);
  ByteView search(ByteView bytes);
  ByteView take_packets(ByteView bytes);
  void hand_over(ByteView run, size_t bytes_from_run);
  [[nodiscard]] bool is_known_header(ByteView bytes) const;
  [[nodiscard]] bool starts_new_pid(ByteView bytes) const;
  [[nodiscard]] bool has_packet_inside(ByteView bytes, size_t stride) const;

  PacketHandler on_packets_;
  JunkHandler on_junk_;
  Bytes held_;
  size_t stride_ = 0;
  /// The stride before the search.
  size_t last_stride_ = 0;
  std::bitset<kNullPid + 1> known_pids_;
  Bytes last_packet_;
  bool last_packet_split_ = false;
  Gap gap_;
  /// The size of the last piece that was added.
  size_t piece_bytes_ = 0;
  size_t to_skip_ = 0;
  size_t bytes_from_run_ = 0;
};

/// Whether sync bytes stand a packet apart all through `bytes`, from some start in the first
/// packet.
bool could_be_transport_stream(ByteView bytes);

/// Says what the first bytes of something that is not a transport stream look like.
std::string_view guess_format(ByteView bytes);

}  // namespace lockstep::ts
