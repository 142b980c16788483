#pragma once

// What a frame's transport packets repeat does not travel, and the frame is put together again, bit
// for bit, where it is verified.
//
// One byte stands for each null packet, with which feeds for hardware decoders are padded. A packet
// that goes on from the one before, as nearly all of a picture's do, travels without its header.
// Any other travels as it is. So a frame never grows, and can be written as it comes in.

#include <optional>

#include "core/ts/packet.h"

namespace lockstep {

/// Writes one frame.
class Shorthand {
 public:
  Shorthand();

  /// Takes whole transport packets.
  void add(ByteView packets);
  /// How many bytes it has been given, and how many of those it has left out as padding.
  [[nodiscard]] size_t taken() const { return taken_; }
  [[nodiscard]] size_t padding() const { return padding_; }
  [[nodiscard]] ByteView packed() const { return packed_; }

  /// Nothing unless add() would have written exactly `packed`. So a frame has one form on the wire,
  /// and a signature on its bytes vouches for its symbols too.
  static std::optional<Bytes> restore(ByteView packed);

 private:
  /// The byte that the packet's form begins with. The packet then counts as the one before.
  std::uint8_t follow(const ts::Packet& packet);

  /// The last null packet that had to travel whole, or else one that is filled with ones.
  std::array<std::uint8_t, ts::kPacketBytes> model_;
  /// Of a packet that would go on from the last one, null packets aside.
  std::array<std::uint8_t, 4> next_header_{};
  size_t taken_ = 0;
  size_t padding_ = 0;
  Bytes packed_;
};

}  // namespace lockstep
