#pragma once

// A frame's last symbol is short. The kernel takes packets in one piece only if they are of one
// size, but for the last, so each short symbol would cost a send of its own, and padding them would
// cost bytes. A server that gathers several frames for a child therefore lays their short symbols
// end to end, and cuts that into full packets. This saves headers too.
//
// Such a packet's body is a row of pieces. A symbol that does not fit goes on in the next packet,
// and is lost with either.

#include <functional>

#include "core/feed/symbol.h"

namespace lockstep {

class Packer {
 public:
  /// Is given each body. All but the last are of the full size.
  using Sender = std::function<void(ByteView)>;

  Packer(size_t body_bytes, Sender send) : body_bytes_(body_bytes), send_(std::move(send)) {}

  /// The symbol then ends in the next body to be sent.
  void add(Seq seq, ByteView symbol);
  void finish();

 private:
  size_t body_bytes_;
  Sender send_;
  Bytes body_;
};

/// For one supplier's packets.
class Unpacker {
 public:
  /// Is given the low bits of a symbol's number, and the symbol.
  using Taker = std::function<void(Low24, ByteView)>;

  void read(Low24 link_number, ByteView body, const Taker& take);

 private:
  /// The start of the symbol that the last packet left unfinished.
  Bytes begun_;
  Low24 begun_seq_;
  Low24 last_link_number_;
};

}  // namespace lockstep
