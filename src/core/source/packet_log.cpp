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
Fingerprint fingerprint_of(ByteView rest) {
  Fingerprint sum = 0;
  while (!rest.empty()) {
    const ByteView word = rest.first(std::min(rest.size(), sizeof sum));
    sum = mix(sum ^ ts::big_endian(word));
    rest = rest.subspan(word.size());
  }
  return sum;
}

Duration step_between(const PacketLog::Entry& earlier, const PacketLog::Entry& later) {
  return std::clamp<Duration>(later.arrived - earlier.arrived, 0ms, kLongestStep);
}

}  // namespace

void PacketLog::add_datagram(ByteView packets, LocalTime arrived, Duration doubt,
                             std::optional<Break> before) {
  ts::for_each_packet(packets, [&](const ts::Packet& packet) {
    const bool is_filler = packet.bytes().back() == 0xff;
    Entry entry{.content = fingerprint_of(packet.payload()),
                .is_anchor = anchors_.is_anchor(packet),
                .is_telling = anchors_.is_anchored(packet) && !is_filler,
                .arrived = arrived,
                .doubt = doubt,
                .break_before = std::exchange(before, std::nullopt),
                .ends_datagram = packet.bytes().end() == packets.end()};
    std::ranges::copy(packet.bytes(), entry.bytes.begin());
    add(entry);
  });
}

void PacketLog::add(Entry entry) {
  if (is_empty()) trail_before_ = trail_;
  // What follows a known loss is not what would have followed, however like it it is.
  if (entry.break_before && entry.break_before->lost_bytes > 0 && trail_ != 0) trail_ = ~trail_;
  if (entry.is_anchor || trail_ != 0) {
    const ByteView head =
        ByteView(entry.bytes).first(ts::kPacketBytes - entry.packet().payload().size());
    trail_ = mix(mix((entry.is_anchor ? 0 : trail_) ^ fingerprint_of(head)) ^ entry.content);
  }
  entry.trail = trail_;
  if (entry.trail != 0) trails_.add(entry.trail, end());
  if (entry.is_telling) contents_.add(entry.content, end());
  if (!is_empty()) span_ += step_between(entries_.back(), entry);
  entries_.push_back(entry);
}

void PacketLog::trim(Serial keep) {
  while (begin_ < keep && (span_ > kKeptFor || entries_.size() > kMaxEntries)) {
    const Entry& oldest = entries_.front();
    span_ -= step_between(oldest, entries_[1]);
    if (oldest.trail != 0) trails_.remove_oldest(oldest.trail);
    if (oldest.is_telling) contents_.remove_oldest(oldest.content);
    trail_before_ = oldest.trail;
    entries_.pop_front();
    ++begin_;
  }
}

void PacketLog::clear() {
  if (is_empty()) return;
  begin_ = end();
  span_ = {};
  trail_ = 0;
  entries_.clear();
  trails_ = contents_ = {};
}

std::optional<PacketLog::Serial> PacketLog::find_packet(const Entry& entry) const {
  const std::optional<Serial> found =
      entry.is_telling ? contents_.find(entry.content) : std::nullopt;
  return found && (*this)[*found].bytes == entry.bytes ? found : std::nullopt;
}

void PacketLog::Index::add(Fingerprint key, Serial serial) {
  Copies& copies = copies_[key];
  copies = {serial, copies.count + 1};
}

void PacketLog::Index::remove_oldest(Fingerprint key) {
  if (--copies_.at(key).count == 0) copies_.erase(key);
}

std::optional<PacketLog::Serial> PacketLog::Index::find(Fingerprint key) const {
  const auto copies = copies_.find(key);
  if (copies == copies_.end() || copies->second.count > 1) return std::nullopt;
  return copies->second.newest;
}

}  // namespace lockstep
