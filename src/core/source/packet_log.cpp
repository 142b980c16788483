#include "core/source/packet_log.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "core/base/ensure.h"
#include "core/base/prefetch.h"
#include "core/base/random.h"

namespace lockstep {
namespace {

/// More than two legs can be apart, and a loan can take on top.
constexpr Duration kKeptFor = 700ms;
/// A longer pause does not age a log, so two inputs still have a place in common after it.
constexpr Duration kLongestStep = 100ms;
/// That long at the highest rate.
constexpr size_t kMaxEntries = 100'000;
constexpr size_t kEntriesInBlock = 128;
constexpr size_t kEntriesFetchedAhead = 4;
/// Two encoders' pictures may begin alike, with their headers, but not for so many packets.
constexpr size_t kPacketsThatProve = 32;
constexpr size_t kMostProofs = 16;

/// The same on every machine, unlike std::hash.
Fingerprint fingerprint_of(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace

void PacketLog::add_datagram(ByteView packets, LocalTime arrived, Duration doubt,
                             std::optional<Break> before) {
  ts::for_each_packet(packets, [&](const ts::Packet& packet) {
    Entry& entry = append(arrived, std::exchange(before, std::nullopt));
    std::ranges::copy(packet.bytes(), entry.bytes.begin());
    entry.is_anchor = anchors_.is_anchor(packet);
    entry.is_anchored = anchors_.is_anchored(packet);
    entry.ends_datagram = packet.bytes().end() == packets.end();
    entry.hash = fingerprint_of(packet.bytes());
    entry.doubt = doubt;
    follow(entry);
  });
}

void PacketLog::add(const Entry& entry, LocalTime arrived, std::optional<Break> before) {
  Entry& copy = append(arrived, before);
  const Break* own_break = copy.break_before;
  copy = entry;
  copy.arrived = arrived;
  copy.break_before = own_break;
  follow(copy);
}

PacketLog::Entry& PacketLog::append(LocalTime arrived, std::optional<Break> before) {
  if (is_empty()) {
    trail_before_blocks_ = trail_;
  } else if (arrived != last_arrival_) {
    arrivals_.push_back({end_, std::clamp<Duration>(arrived - last_arrival_, 0ms, kLongestStep)});
    span_ += arrivals_.back().step;
  }
  last_arrival_ = arrived;
  if ((end_++ - first_in_blocks_) % kEntriesInBlock == 0)
    blocks_.emplace_back(std::exchange(spare_block_, {})).reserve(kEntriesInBlock);
  Entry& entry = blocks_.back().emplace_back();
  if (blocks_.back().size() + kEntriesFetchedAhead <= kEntriesInBlock)
    prefetch(&entry + kEntriesFetchedAhead, sizeof entry);
  entry.arrived = arrived;
  if (before) entry.break_before = &breaks_.emplace_back(end_ - 1, *before).second;
  return entry;
}

void PacketLog::follow(Entry& entry) {
  if (entry.is_anchor) {
    if (telling_packets_ < kPacketsThatProve && trail_ != 0)
      proofs_.push_back({end_ - 1, trail_, stamp_});
    telling_packets_ = 0;
    stamp_ = entry.stamp().value_or(stamp_);
  }
  // What follows a known loss is not what would have followed, however like it it is.
  if (entry.break_before != nullptr && entry.break_before->lost_bytes > 0 && trail_ != 0)
    trail_ = ~trail_;
  if (entry.is_anchor || trail_ != 0) trail_ = mix((entry.is_anchor ? 0 : trail_) ^ entry.hash);
  entry.trail = trail_;
  if (entry.is_telling() && ++telling_packets_ == kPacketsThatProve && trail_ != 0)
    proofs_.push_back({end_ - 1, trail_, stamp_});
}

const PacketLog::Entry& PacketLog::operator[](Serial serial) const {
  ensure(serial >= begin_ && serial < end_, "a packet is read only while the log holds it");
  return stored(serial);
}

const PacketLog::Entry& PacketLog::stored(Serial serial) const {
  const Serial place = serial - first_in_blocks_;
  return blocks_[place / kEntriesInBlock][place % kEntriesInBlock];
}

void PacketLog::trim(Serial keep) {
  Serial first = std::max(begin_, std::min(keep, end_ - std::min<Serial>(end_, kMaxEntries)));
  while (!arrivals_.empty() && arrivals_.front().serial <= keep &&
         (span_ > kKeptFor || arrivals_.front().serial <= first)) {
    first = std::max(first, arrivals_.front().serial);
    span_ -= arrivals_.front().step;
    arrivals_.pop_front();
  }
  begin_ = first;
  for (; first_in_blocks_ + kEntriesInBlock <= begin_; first_in_blocks_ += kEntriesInBlock) {
    trail_before_blocks_ = blocks_.front().back().trail;
    spare_block_ = std::move(blocks_.front());
    spare_block_.clear();
    blocks_.pop_front();
  }
  while (!breaks_.empty() && breaks_.front().first < begin_) breaks_.pop_front();
  while (!proofs_.empty() && proofs_.front().serial < begin_) proofs_.pop_front();
}

void PacketLog::clear() {
  if (is_empty()) return;
  first_in_blocks_ = begin_ = end_;
  blocks_.clear();
  breaks_.clear();
  arrivals_.clear();
  span_ = {};
  trail_ = 0;
  proofs_.clear();
  trails_.clear();
  contents_.clear();
}

std::optional<PacketLog::Serial> PacketLog::find_trail(Fingerprint trail) const {
  return trails_.find(*this, trail);
}

/// Of its payload, since a still picture recurs under other counters.
Fingerprint PacketLog::content_of(const Entry& entry) {
  return entry.is_telling() ? fingerprint_of(entry.packet().payload()) : 0;
}

std::optional<PacketLog::Serial> PacketLog::find_packet(const Entry& entry) const {
  const std::optional<Serial> found = contents_.find(*this, content_of(entry));
  return found && (*this)[*found].bytes == entry.bytes ? found : std::nullopt;
}

std::vector<Fingerprint> PacketLog::some_proofs() const {
  std::vector<Fingerprint> spread;
  const size_t count = std::min(proofs_.size(), kMostProofs);
  for (size_t at = 0; at < count; ++at)
    spread.push_back(proofs_[at * (proofs_.size() - 1) / std::max<size_t>(count - 1, 1)].trail);
  return spread;
}

bool PacketLog::knows_proof(Fingerprint trail) const {
  return std::ranges::find(proofs_, trail, &Proof::trail) != proofs_.end();
}

std::optional<PacketLog::Timing> PacketLog::time_proof(Fingerprint trail) const {
  const auto proof = std::ranges::find(proofs_, trail, &Proof::trail);
  if (proof == proofs_.end()) return std::nullopt;
  // A small picture's proof is complete only when the next begins, which a loss puts off.
  const Entry& last = stored(proof->serial);
  if (last.break_before != nullptr && !last.break_before->is_only_pause) return std::nullopt;
  return Timing{last.arrived, proof->stamp};
}

std::optional<PacketLog::Serial> PacketLog::Index::find(const PacketLog& log, Fingerprint key) {
  if (key == 0 || log.is_empty()) return std::nullopt;
  catch_up(log);
  const size_t mask = links_.size() - 1;
  std::optional<Serial> found;
  for (Serial next = buckets_[key & mask]; next > log.begin();
       next = links_[(next - 1) & mask].before) {
    if (links_[(next - 1) & mask].key != key) continue;
    if (found) return std::nullopt;
    found = next - 1;
  }
  return found;
}

void PacketLog::Index::catch_up(const PacketLog& log) {
  if (log.size() > links_.size()) {
    buckets_.assign(std::bit_ceil(log.size()), 0);
    links_.assign(buckets_.size(), {});
    indexed_until_ = 0;
  }
  const size_t mask = links_.size() - 1;
  for (Serial serial = std::max(indexed_until_, log.begin()); serial < log.end(); ++serial) {
    if (const Fingerprint key = key_of_(log[serial]); key != 0)
      links_[serial & mask] = {key, std::exchange(buckets_[key & mask], serial + 1)};
  }
  indexed_until_ = log.end();
}

}  // namespace lockstep
