#include "core/clock/bracket.h"

#include <algorithm>

namespace lockstep {
namespace {

/// Evidence is counted in slots of time, or a burst of probes would pass for a long calm.
constexpr Duration kSlot = 100ms;
/// An oscillator of unknown rate strays by about a millisecond in this time.
constexpr Duration kWindow = 10s;
/// The middle of a gap this narrow is good enough, wherever the queue is.
constexpr Duration kNarrow = 10ms;
/// Even heavy jitter seldom leaves a gap this wide.
constexpr Duration kLongQueue = 100ms;

/// So many slots so near a bound show that it is a floor. Jitter calls for the wider one.
struct Proof {
  Duration near;
  std::ptrdiff_t returns;
};
constexpr std::array<Proof, 2> kProofs{{{2ms, 7}, {4ms, 12}}};
/// A queue can rest at one length for a while, so it takes longer to believe that one has gone.
constexpr std::ptrdiff_t kLongerAfterQueue = 3;

}  // namespace

void Bracket::Tightest::add(NodeId peer, Bound bound) {
  Held& place = held_[0].peer == peer ? held_[0] : held_[1];
  if (bound.offset < place.bound.offset) place = {peer, bound};
  if (held_[1].bound.offset < held_[0].bound.offset) std::swap(held_[0], held_[1]);
}

void Bracket::Tightest::add(const Tightest& other) {
  for (const auto& [peer, bound] : other.held_) {
    if (peer) add(*peer, bound);
  }
}

void Bracket::add(LocalTime now, NodeId peer, const Bounds& bounds) {
  std::erase_if(slots_, [now](const Slot& slot) { return now - slot.began > kWindow; });
  if (slots_.empty() || now - slots_.back().began >= kSlot) slots_.push_back({now, {}});
  slots_.back().ends[0].add(peer, bounds.most);
  slots_.back().ends[1].add(peer, {-bounds.least.offset, bounds.least.before});
  ends_ = {};
  for (const Slot& slot : slots_) {
    ends_[0].add(slot.ends[0]);
    ends_[1].add(slot.ends[1]);
  }
  fix_ = judge();
}

std::optional<Bracket::Fix> Bracket::judge() const {
  const Duration most = ends_[0].shared();
  const Duration least = -ends_[1].shared();
  if (most - least < -kNarrow) return std::nullopt;
  if (most - least > kProofs[0].near) {
    for (const auto& [near, returns] : kProofs) {
      if (is_floor(0, near, returns)) return Fix{most, near};
      if (is_floor(1, near, returns)) return Fix{least, near};
    }
  }
  if (is_wide()) return std::nullopt;
  return Fix{least + ((most - least) / 2), abs(most - least) / 2};
}

bool Bracket::is_floor(size_t end, Duration near, std::ptrdiff_t needed) const {
  const auto returns_to = [&](size_t which) {
    return std::ranges::count_if(slots_, [&](const Slot& slot) {
      return abs(slot.ends.at(which).first() - ends_.at(which).shared()) <= near;
    });
  };
  const Bound::Before before = ends_.at(end).before();
  if (before == Bound::Before::kQueued) needed *= kLongerAfterQueue;
  // If both are calm, the queue that was there before is taken to be there still.
  const int margin = before == Bound::Before::kTheClearOne ? 1 : 2;
  const std::ptrdiff_t returns = returns_to(end);
  return returns >= needed && 3 * returns >= std::ssize(slots_) &&
         returns >= margin * returns_to(1 - end);
}

bool Bracket::is_wide() const {
  return !slots_.empty() && ends_[0].shared() + ends_[1].shared() > kNarrow;
}

bool Bracket::awaits_clear_direction() const {
  return !fix_ && !slots_.empty() && ends_[0].shared() + ends_[1].shared() > kLongQueue;
}

bool Bracket::rules_out(Duration offset) const {
  return offset - kNarrow > ends_[0].shared() || -offset - kNarrow > ends_[1].shared();
}

}  // namespace lockstep
