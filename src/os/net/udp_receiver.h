#pragma once

// Reads a socket in batches, and hands the datagrams out one by one. Each bears the kernel's time
// of arrival, so that waiting for a batch does not look like delay on the path.

#include <sys/socket.h>

#include <array>
#include <memory>

#include "core/base/bytes.h"
#include "os/net/arrival_clock.h"
#include "os/net/socket_address.h"
#include "os/net/udp_socket.h"

namespace lockstep {

struct ReceivedDatagram {
  Address from;
  /// Which of this machine's addresses it was sent to, without the port.
  Address to;
  /// When it reached the machine, and never too early.
  LocalTime arrived{};
  MutableBytes bytes;
  /// The kernel's own stamp, from which `arrived` comes unless it is in doubt.
  UtcTime stamp{};
  /// If it is in doubt: how long before `arrived` the datagram may have come.
  Duration doubt{};
  /// How many the kernel had dropped at this socket when this one came. It wraps.
  std::uint32_t drops = 0;
};

class UdpReceiver {
 public:
  /// `socket` must outlive this.
  explicit UdpReceiver(const UdpSocket& socket);
  UdpReceiver(const UdpReceiver&) = delete;
  UdpReceiver& operator=(const UdpReceiver&) = delete;

  /// The next datagram, valid until the next call, or null once the socket has been emptied.
  /// Call it until it is null before waiting on the socket, since a batch may be held here.
  /// Empty datagrams are given too, so that they count towards the caller's bound on its work.
  const ReceivedDatagram* next();
  /// Whether it has taken more from the socket than next() has given.
  [[nodiscard]] bool holds_more() const { return !rest_.empty() || opened_ < count_; }
  /// Whether the datagram is of the batch that emptied the socket. It then stays valid until the
  /// call after the one that returns null.
  [[nodiscard]] bool is_in_last_batch() const { return emptied_; }

 private:
  static constexpr size_t kBatch = 32;
  /// With receive offload, one message holds a run of datagrams up to this size in all.
  static constexpr size_t kMessageBytes = 65536;

  struct Slot {
    SocketAddress from;
    iovec buffer{};
    alignas(cmsghdr) std::array<char, 128> control{};
  };

  void read_batch();
  void open_message(size_t index);

  int socket_;
  std::unique_ptr<std::array<std::uint8_t, kBatch * kMessageBytes>> memory_;
  std::array<Slot, kBatch> slots_{};
  std::array<mmsghdr, kBatch> messages_{};
  size_t count_ = kBatch;
  size_t opened_ = kBatch;
  bool emptied_ = false;
  ArrivalClock clock_;

  ReceivedDatagram current_;
  /// What is left of the open message, in datagrams of `segment_bytes_`.
  MutableBytes rest_;
  size_t segment_bytes_ = 0;
};

}  // namespace lockstep
