#include "core/source/packet_log.h"

#include <algorithm>
#include <utility>

#include "core/base/random.h"

namespace lockstep {
namespace {

/// More than two legs can be apart, and a loan can take on top.
constexpr Duration kKeptFor = 700ms;
/// A longer pause does not age a log, so two inputs still have a place in common after it.
constexpr Duration kLongestStep = 100ms;
/// That long at the highest rate.
constexpr size_t kMaxEntries = 100'000;

/// The same on every machine, unlike std::hash.
Fingerprint fingerprint_of(const ts::Packet& packet) {
  Fingerprint sum = 0;
  for (ByteView rest = packet.bytes(); !rest.empty();) {
    const ByteView word = rest.first(std::min(rest.size(), sizeof sum));
    sum = mix(sum ^ ts::big_endian(word));
    rest = rest.subspan(word.size());
  }
  return sum;
}

/// Tables, null packets and filler. Tables come again too seldom for a log to show it.
bool may_repeat(const ts::Packet& packet) {
  const bool starts_table = packet.starts_unit() && !packet.scrambled() && !ts::pes_start(packet);
  return starts_table || packet.pid() == ts::kNullPid || packet.bytes().back() == 0xff;
}

bool is_counted(const ts::Packet& packet) {
  return packet.pid() != ts::kNullPid && packet.has_payload();
}

Duration step_between(const PacketLog::Entry& earlier, const PacketLog::Entry& later) {
  return std::clamp<Duration>(later.arrived - earlier.arrived, 0ms, kLongestStep);
}

}  // namespace

bool PacketCounters::is_followed_by(const ts::Packet& packet) const {
  if (!is_counted(packet)) return true;
  const std::optional<std::uint8_t> last = last_.at(packet.pid());
  return !last || packet.counter() == ((*last + 1U) & 0x0fU);
}

void PacketCounters::note(const ts::Packet& packet) {
  if (is_counted(packet)) last_.at(packet.pid()) = static_cast<std::uint8_t>(packet.counter());
}

void PacketLog::add_datagram(ByteView packets, LocalTime arrived, Duration doubt,
                             std::optional<Break> before) {
  ts::for_each_packet(packets, [&](const ts::Packet& packet) {
    Entry entry{.fingerprint = fingerprint_of(packet),
                .arrived = arrived,
                .doubt = doubt,
                .break_before = std::exchange(before, std::nullopt),
                .ends_datagram = packet.bytes().end() == packets.end()};
    std::ranges::copy(packet.bytes(), entry.bytes.begin());
    add(entry);
  });
}

void PacketLog::add(const Entry& entry) {
  if (!may_repeat(entry.packet())) {
    Copies& copies = copies_[entry.fingerprint];
    copies = {end(), copies.count + 1};
  }
  if (!is_empty()) span_ += step_between(entries_.back(), entry);
  entries_.push_back(entry);
}

void PacketLog::trim(Serial keep) {
  while (begin_ < keep && (span_ > kKeptFor || entries_.size() > kMaxEntries)) {
    span_ -= step_between(entries_[0], entries_[1]);
    const auto copies = copies_.find(entries_.front().fingerprint);
    if (copies != copies_.end() && --copies->second.count == 0) copies_.erase(copies);
    entries_.pop_front();
    ++begin_;
  }
}

void PacketLog::clear() {
  if (is_empty()) return;
  begin_ = end();
  span_ = {};
  entries_.clear();
  copies_.clear();
}

std::optional<PacketLog::Serial> PacketLog::find(Fingerprint fingerprint) const {
  const auto copies = copies_.find(fingerprint);
  if (copies == copies_.end() || copies->second.count > 1) return std::nullopt;
  return copies->second.newest;
}

bool is_whole_packets(ByteView bytes) {
  bool is_whole = bytes.size() % ts::kPacketBytes == 0;
  ts::for_each_packet(
      bytes, [&](const ts::Packet& packet) { is_whole &= packet.bytes()[0] == ts::kSyncByte; });
  return is_whole;
}

}  // namespace lockstep
