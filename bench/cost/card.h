#pragma once

// A network card with children behind it. Over loopback a sender also does the receiver's kernel
// work, which no real relay does. Here it only puts a packet on a ring, which another core polls.

#include "core/base/address.h"
#include "core/base/bytes.h"
#include "os/net/file_descriptor.h"

namespace lockstep::lab {

/// Who cuts a run of datagrams into packets.
enum class Segmenter : std::uint8_t { kDevice, kKernel };

/// A tun device. Make it on a Bed; it takes Linux 6.2 and iproute2.
class Card {
 public:
  /// Datagrams of `segment_bytes` each, but for the last, which may be shorter.
  struct Run {
    Address from;
    size_t child = 0;
    size_t segment_bytes = 0;
    ByteView bytes;
  };

  /// Each card has a `number` of its own, under 256.
  Card(size_t number, Segmenter segmenter);

  [[nodiscard]] Address address_of(size_t child) const;
  /// Never blocks. It is valid until the next call.
  std::optional<Run> receive();
  /// Takes one run off the ring, if there is any, without copying it.
  void discard();
  void send(size_t child, const Address& to, ByteView datagram) const;

 private:
  std::uint32_t first_host_;
  FileDescriptor device_;
  Bytes buffer_;
};

}  // namespace lockstep::lab
