#pragma once

#include <memory>
#include <mutex>

#include "lab/world/port.h"

namespace lockstep::lab {

/// A datagram in flight.
struct Packet {
  NodeIndex from = 0;
  Address from_address;
  Address to_address;
  Faces faces;
  Passage passage;
  size_t size = 0;
  std::array<std::uint8_t, kMaxPacketBytes> storage;

  [[nodiscard]] MutableBytes bytes() { return {storage.data(), size}; }
};

/// Hands a packet back to the thread's stock, so that carrying one allocates nothing.
struct RecyclePacket {
  void operator()(Packet* packet) const;
};
using PacketPtr = std::unique_ptr<Packet, RecyclePacket>;

PacketPtr new_packet();

/// The packets on their way to one machine. They come out in an order that does not depend on which
/// thread posted first.
class Inbox {
 public:
  /// From any thread. `serial` rises with each packet of the sender's.
  void post(PacketPtr packet, std::uint32_t serial);
  /// Brings what was posted into view.
  void collect();

  /// Of the packets in view.
  [[nodiscard]] TrueTime next_arrival() const {
    return queue_.empty() ? kEndOfTime : queue_.front().order.first;
  }
  PacketPtr pop();

 private:
  struct Entry {
    /// Its arrival, then its sender and serial.
    std::pair<TrueTime, std::uint64_t> order;
    PacketPtr packet;
    size_t size = 0;
  };

  std::mutex mutex_;
  std::vector<Entry> posted_;
  /// A heap.
  std::vector<Entry> queue_;
};

}  // namespace lockstep::lab
