#include "core/ts/continuity.h"

#include <algorithm>

namespace lockstep::ts {
namespace {

constexpr unsigned kMemory = 256;
constexpr unsigned kStepsToEarnTrust = 8;

}  // namespace

void Continuity::Share::add(bool happened) {
  if (total_ == kMemory) {
    count_ /= 2;
    total_ /= 2;
  }
  count_ += static_cast<std::uint16_t>(happened);
  ++total_;
}

Continuity::Step Continuity::add(const Packet& packet) {
  if (packet.pid() == kNullPid || !packet.has_payload()) return Step::kNext;
  Track& track = tracks_[packet.pid()];
  const size_t payload_hash = std::hash<std::string_view>{}(text_of(packet.payload()));
  const bool comparable = track.generation == generation_ && !packet.discontinuity();
  const Step step = comparable ? judge(track, packet, payload_hash) : Step::kNext;

  if (packet.starts_unit()) track.carries_pes = packet.scrambled() || pes_start(packet);
  track.generation = generation_;
  track.frame = frame_;
  track.payload_hash = payload_hash;
  track.counter = packet.counter();
  track.padded = packet.padded();
  return step;
}

Continuity::Step Continuity::judge(Track& track, const Packet& packet, size_t payload_hash) {
  if (packet.counter() == track.counter && payload_hash == track.payload_hash) {
    return Step::kDuplicate;
  }
  const bool jumped = packet.counter() != ((track.counter + 1U) & 0x0fU);
  // Some muxers count each PES packet or table by itself.
  const bool habit = 2 * track.jumps_at_starts.count() >= track.jumps_at_starts.total();
  track.jumps.add(jumped);
  if (packet.starts_unit()) track.jumps_at_starts.add(jumped);
  if (jumped) ++jumps_;
  // A sparse PID shows a loss some frames after the one that was blamed for it.
  const bool blamed = track.frame <= last_lossy_frame_;
  if (!jumped || blamed) return Step::kNext;
  if (!packet.starts_unit()) return Step::kJump;
  if (habit) return Step::kNext;
  if (track.carries_pes && !track.padded) return Step::kJump;
  // Joined segments and restarted muxers count from zero again.
  return packet.counter() == 0 ? Step::kNext : Step::kJumpBetweenUnits;
}

void Continuity::carry_over(Pid pid) {
  if (pid != kNullPid) tracks_[pid].frame = frame_;
}

void Continuity::suspect(Pid pid) {
  if (!is_suspect(pid)) suspects_.push_back(pid);
}

bool Continuity::is_suspect(Pid pid) const { return std::ranges::count(suspects_, pid) > 0; }

bool Continuity::end_frame(bool known_lost) {
  const bool lost =
      known_lost || std::ranges::any_of(suspects_, [this](Pid pid) {
        const Share& jumps = tracks_[pid].jumps;
        return jumps.total() >= kStepsToEarnTrust && 3 * jumps.count() < jumps.total();
      });
  suspects_.clear();
  if (lost) last_lossy_frame_ = frame_;
  ++frame_;
  return lost;
}

void Continuity::restart() {
  ++generation_;
  suspects_.clear();
}

void Continuity::restart_from(Pid pid) {
  restart();
  tracks_[pid].generation = generation_;
}

}  // namespace lockstep::ts
