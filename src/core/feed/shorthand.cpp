#include "core/feed/shorthand.h"

#include <algorithm>
#include <cstring>

#include "core/base/frame.h"

namespace lockstep {
namespace {

using PacketBytes = std::array<std::uint8_t, ts::kPacketBytes>;

// The byte for a null packet: which one it equals, and its continuity counter.
constexpr std::uint8_t kLikeZeros = 0x00;
constexpr std::uint8_t kLikeModel = 0x10;
/// Comes before a payload whose own first byte would be read as one of these, or as a sync byte.
constexpr std::uint8_t kEscape = 0x20;
constexpr std::uint8_t kCounterBits = 0x0f;
constexpr size_t kCounterAt = 3;
constexpr size_t kHeaderBytes = 4;

constexpr PacketBytes null_packet(std::uint8_t fill) {
  PacketBytes packet{ts::kSyncByte, 0x1f, 0xff, 0x10};
  std::fill(packet.begin() + kCounterAt + 1, packet.end(), fill);
  return packet;
}

constexpr PacketBytes kZeros = null_packet(0x00);
constexpr PacketBytes kOnes = null_packet(0xff);

PacketBytes with_counter(PacketBytes packet, unsigned counter) {
  packet[kCounterAt] = (packet[kCounterAt] & 0xf0U) | (counter & kCounterBits);
  return packet;
}

/// How many of a packet's last bytes follow the `first` of its form.
size_t bytes_after(std::uint8_t first) {
  if (first < kEscape) return 0;
  if (first == ts::kSyncByte) return ts::kPacketBytes - 1;
  return ts::kPacketBytes - kHeaderBytes - (first == kEscape ? 0 : 1);
}

}  // namespace

Shorthand::Shorthand() : model_(kOnes) {}

std::uint8_t Shorthand::follow(const ts::Packet& packet) {
  const ByteView bytes = packet.bytes();
  // Both ends of the wire must read a flagged packet alike, so this goes by the bytes.
  const unsigned counter = bytes[kCounterAt] & kCounterBits;
  if (packet.stated_pid() == ts::kNullPid) {
    const auto is_like = [&](const PacketBytes& other) {
      return std::ranges::equal(bytes, with_counter(other, counter));
    };
    if (is_like(model_)) return kLikeModel | counter;
    if (is_like(kZeros)) return kLikeZeros | counter;
    std::ranges::copy(bytes, model_.begin());
    return ts::kSyncByte;
  }
  const bool goes_on = std::memcmp(bytes.data(), next_header_.data(), kHeaderBytes) == 0;
  // The same PID and scrambling, with no start of a unit, no adaptation field and the next count.
  next_header_ = {ts::kSyncByte, static_cast<std::uint8_t>(bytes[1] & 0xbfU), bytes[2],
                  static_cast<std::uint8_t>((bytes[kCounterAt] & 0xc0U) | 0x10U |
                                            ((counter + 1U) & kCounterBits))};
  if (!goes_on) return ts::kSyncByte;
  const std::uint8_t first = bytes[kHeaderBytes];
  return first <= kEscape || first == ts::kSyncByte ? kEscape : first;
}

void Shorthand::add(ByteView packets) {
  taken_ += packets.size();
  size_t end = packed_.size();
  packed_.resize(end + packets.size());
  ts::for_each_packet(packets, [&](const ts::Packet& packet) {
    const std::uint8_t first = follow(packet);
    const size_t rest = bytes_after(first);
    if (rest == 0) padding_ += ts::kPacketBytes - 1;
    packed_[end++] = first;
    std::ranges::copy(packet.bytes().last(rest), packed_.data() + end);
    end += rest;
  });
  packed_.resize(end);
}

std::optional<Bytes> Shorthand::restore(ByteView packed) {
  size_t end = 0;
  size_t whole_bytes = 0;
  for (; end < packed.size(); whole_bytes += ts::kPacketBytes) end += 1 + bytes_after(packed[end]);
  if (end > packed.size() || whole_bytes > kMaxFrameBytes) return std::nullopt;

  Bytes bytes(whole_bytes);
  Shorthand writing;
  for (size_t at = 0; at < whole_bytes; at += ts::kPacketBytes) {
    const MutableBytes packet = MutableBytes(bytes).subspan(at, ts::kPacketBytes);
    const std::uint8_t first = packed[0];
    const ByteView form = packed.first(1 + bytes_after(first));
    if (form.size() == 1) {
      std::ranges::copy(with_counter(first >= kLikeModel ? writing.model_ : kZeros, first),
                        packet.begin());
    } else if (first == ts::kSyncByte) {
      std::memcpy(packet.data(), form.data(), ts::kPacketBytes);
    } else {
      constexpr size_t kPayloadBytes = ts::kPacketBytes - kHeaderBytes;
      std::memcpy(packet.data(), writing.next_header_.data(), kHeaderBytes);
      std::memcpy(&packet[kHeaderBytes], form.last(kPayloadBytes).data(), kPayloadBytes);
    }
    packed = packed.subspan(form.size());
    if (packet[0] != ts::kSyncByte || writing.follow(ts::Packet(packet)) != first)
      return std::nullopt;
  }
  return bytes;
}

}  // namespace lockstep
