#pragma once

#include "lab/world/packets.h"
#include "lab/world/scenario.h"

namespace lockstep::lab {

/// A second muxer of one run of an encoder. Each of its frames has the same picture as the
/// encoder's, but it counts packets by itself, sends sound and other programs one frame later, and
/// leaves out null packets.
class Remuxer {
 public:
  explicit Remuxer(const FeedSpec& feed);

  /// Takes the encoder's frames in order.
  Bytes remux(ByteView frame);

 private:
  /// `picture` is the packets of one PES packet.
  [[nodiscard]] static Bytes repack(MutableBytes picture);
  void shift_stamps(std::uint8_t* packet) const;

  MuxerSpec spec_;
  std::uint16_t main_pid_;
  Counters counters_;
  Bytes held_;
};

}  // namespace lockstep::lab
