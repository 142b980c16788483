#pragma once

// Which of two sources is to lead. Both sources and every other node go by these functions, so no
// source takes a lead that the other would take back.

#include "core/feed/signed_epoch.h"

namespace lockstep {

/// What a source has to air. The higher is to lead, whichever has the higher epoch.
enum class Rank : std::uint8_t { kNoPictures, kOnSlate, kOnInput, kHoldsSlate };

inline Rank rank_of(const Beacon& beacon) {
  if (beacon.slate == SlateState::kHeld) return Rank::kHoldsSlate;
  if (is_up(beacon.slate)) return Rank::kOnSlate;
  const bool has_pictures = beacon.input == InputState::kReceiving && !beacon.lacks_pictures;
  return has_pictures ? Rank::kOnInput : Rank::kNoPictures;
}

/// Whether a leader that is heard keeps the lead against a higher epoch. The smaller side of a
/// split often has that, and nothing to play.
constexpr bool withstands(Leave leader, Leave rival) {
  return is_signing(leader) &&
         (rival == Leave::kStalled || (rival == Leave::kAwaited && leader == Leave::kFenced));
}

inline bool withstands(const Beacon& leader, Leave rival) {
  return leader.input == InputState::kReceiving && withstands(leader.leave, rival);
}

/// Whether it is of no use to take the lead from that leader while it is heard, whatever the rank.
/// A successor begins without the lease. Its votes as a follower soon end the fence.
inline bool cannot_be_unseated(const Beacon& leader) { return withstands(leader, Leave::kAwaited); }

}  // namespace lockstep
