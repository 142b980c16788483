#include "core/ts/lump_check.h"

#include <algorithm>
#include <utility>

namespace lockstep::ts {
namespace {

constexpr int kLumpsToEarnTrust = 8;
constexpr std::int64_t kPayloadBytes = 184;
constexpr unsigned kCounts = 16;

}  // namespace

void LumpCheck::add(const Packet& packet, bool is_cut) {
  if (is_cut) end_lump(packet);
  if (const auto size = is_cut ? pes_start(packet).value_or(PesStart{}).size : std::nullopt) {
    const std::int64_t rest = static_cast<std::int64_t>(*size) - std::ssize(packet.payload());
    const std::int64_t packets = (rest + kPayloadBytes - 1) / kPayloadBytes;
    open_ = {packet.pid(), rest, packets,
             static_cast<unsigned>(packet.counter() + 1 + packets) % kCounts};
    counter_.add(packet);
    return;
  }
  if (!open_ || packet.pid() != open_->pid || !packet.has_payload() ||
      counter_.add(packet) == Counter::Step::kDuplicate)
    return;
  open_->bytes_due -= std::ssize(packet.payload());
  --open_->packets_due;
  if (packet.starts_unit()) open_.reset();
}

void LumpCheck::end_lump(const Packet& next) {
  ended_ = std::exchange(open_, std::nullopt);
  has_jumped_ = ended_ && next.pid() == ended_->pid && next.counter() != ended_->next_count;
  // Stuffing inside a lump makes it take more packets than its length says.
  if (!ended_ || next.pid() != ended_->pid || !next.starts_unit() ||
      (ended_->bytes_due == 0 && ended_->packets_due != 0)) {
    ended_.reset();
    whole_lumps_ = 0;
    return;
  }
  ended_->counts_on = next.counter() == ended_->next_count;
  if (whole_lumps_ == kLumpsToEarnTrust) return;
  whole_lumps_ = ended_->bytes_due == 0 && ended_->counts_on ? whole_lumps_ + 1 : 0;
  ended_.reset();
}

LumpCheck::Starts LumpCheck::judge(size_t hole_bytes) const {
  if (!ended_) return Starts::kUnknown;
  // A muxer may also begin a new count between two whole lumps.
  if (!ended_->counts_on)
    return hole_bytes > 0 || shows_loss() ? Starts::kSomeLost : Starts::kMayBeLost;
  // It has ended in another's tail.
  if (ended_->packets_due <= 0 && shows_loss()) return Starts::kSomeLost;
  if (hole_bytes == 0) return Starts::kUnknown;
  const bool may_wrap =
      std::cmp_greater_equal(hole_bytes / kPacketBytes, ended_->packets_due + kCounts);
  return may_wrap ? Starts::kMayBeLost : Starts::kNoneLost;
}

}  // namespace lockstep::ts
