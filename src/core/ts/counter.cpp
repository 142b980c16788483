#include "core/ts/counter.h"

#include <utility>

namespace lockstep::ts {
namespace {

constexpr unsigned kMemory = 256;
constexpr unsigned kStepsToEarnTrust = 8;
constexpr unsigned kCounts = 16;
constexpr size_t kMostTold = 6;

bool is_counted(const Packet& packet) { return packet.pid() != kNullPid && packet.has_payload(); }

}  // namespace

void Counter::Share::add(bool happened) {
  if (total == kMemory) *this = {count / 2, total / 2};
  count += happened ? 1 : 0;
  ++total;
}

Counter::Step Counter::add(const Packet& packet) {
  has_jumped_ = false;
  if (packet.discontinuity() && !packet.has_payload()) last_.reset();
  if (!packet.has_payload()) {
    ++empty_packets_;
    return Step::kNext;
  }
  const bool is_same = last_ == packet.counter() && payload_.is_in(packet);
  payload_.keep(packet);
  Step step = is_same ? Step::kDuplicate : Step::kNewCount;
  if (last_ && !is_same) step = judge(packet, (packet.counter() - *last_) % kCounts);
  last_ = packet.counter();
  empty_packets_ = 0;
  return step;
}

Counter::Step Counter::judge(const Packet& packet, unsigned advance) {
  bool jumped = advance != 1;
  if (empty_packets_ % kCounts != 0) {
    const bool counted_them = advance == (1 + empty_packets_) % kCounts;
    if (counted_them || !jumped) jumped &= !std::exchange(counts_empty_packets_, counted_them);
  }
  if (jumped && packet.discontinuity()) return Step::kNewCount;

  const bool counts_each_unit_alone = 2 * jumps_at_starts_.count >= jumps_at_starts_.total;
  jumps_.add(jumped);
  has_jumped_ = jumped;
  if (packet.starts_unit()) jumps_at_starts_.add(jumped);
  if (!jumped) return Step::kNext;
  return packet.starts_unit() && counts_each_unit_alone ? Step::kNewCount : Step::kJump;
}

bool Counter::is_believed() const {
  return jumps_.total >= kStepsToEarnTrust && 3 * jumps_.count < jumps_.total;
}

bool PacketCounters::is_followed_by(const Packet& packet) const {
  if (!is_counted(packet)) return true;
  const std::optional<std::uint8_t> last = last_.at(packet.pid());
  return !last || packet.counter() == ((*last + 1U) & 0x0fU);
}

void PacketCounters::note(const Packet& packet) {
  if (is_counted(packet)) last_.at(packet.pid()) = static_cast<std::uint8_t>(packet.counter());
}

std::vector<std::uint32_t> PacketCounters::some() const {
  std::vector<std::uint32_t> counts;
  for (std::uint32_t pid = 0; pid < last_.size() && counts.size() < kMostTold; ++pid) {
    if (const std::optional<std::uint8_t> count = last_.at(pid))
      counts.push_back((pid * kCounts) + *count);
  }
  return counts;
}

PacketCounters PacketCounters::from(const std::vector<std::uint32_t>& counts) {
  PacketCounters counters;
  for (const std::uint32_t count : counts) {
    if (count / kCounts < kNullPid)
      counters.last_.at(count / kCounts) = static_cast<std::uint8_t>(count % kCounts);
  }
  return counters;
}

}  // namespace lockstep::ts
