#include "lab/sim/packet.h"

#include <algorithm>

namespace lockstep::lab {
namespace {

constexpr size_t kMostInStock = 8192;

std::vector<std::unique_ptr<Packet>>& stock() {
  thread_local std::vector<std::unique_ptr<Packet>> packets;
  return packets;
}

void prefetch(const Packet& packet, size_t size) {
  constexpr size_t kCacheLine = 64;
  const auto* first = reinterpret_cast<const std::uint8_t*>(&packet);
  for (size_t at = 0; at < offsetof(Packet, storage) + size; at += kCacheLine)
    __builtin_prefetch(first + at);
}

}  // namespace

void RecyclePacket::operator()(Packet* packet) const {
  std::unique_ptr<Packet> owned(packet);
  if (stock().size() < kMostInStock) stock().push_back(std::move(owned));
}

PacketPtr new_packet() {
  if (stock().empty()) return PacketPtr(new Packet);
  PacketPtr packet(stock().back().release());
  stock().pop_back();
  return packet;
}

void Inbox::post(PacketPtr packet, std::uint32_t serial) {
  Entry entry{{packet->passage.arrival, (std::uint64_t{packet->from} << 32U) | serial},
              nullptr,
              packet->size};
  entry.packet = std::move(packet);
  const std::scoped_lock lock(mutex_);
  posted_.push_back(std::move(entry));
}

void Inbox::collect() {
  const std::scoped_lock lock(mutex_);
  for (Entry& entry : posted_) {
    queue_.push_back(std::move(entry));
    std::ranges::push_heap(queue_, std::greater{}, &Entry::order);
  }
  posted_.clear();
}

PacketPtr Inbox::pop() {
  std::ranges::pop_heap(queue_, std::greater{}, &Entry::order);
  PacketPtr packet = std::move(queue_.back().packet);
  queue_.pop_back();
  // A packet was written a path's delay ago, and has left the processor's caches since.
  if (!queue_.empty()) prefetch(*queue_.front().packet, queue_.front().size);
  return packet;
}

}  // namespace lockstep::lab
