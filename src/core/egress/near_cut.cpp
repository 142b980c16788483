#include "core/egress/near_cut.h"

#include <algorithm>

#include "core/base/frame.h"

namespace lockstep {
namespace {

/// The new process must see a frame of each feed before the cut, or it cannot tell that it has
/// missed no keyframe.
constexpr Duration kRunUp = 500ms;

}  // namespace

bool is_near_cut(std::span<const Turn> turns, const Turn& on, UtcTime date,
                 const HeldFor& held_for) {
  // A feed that starts late still cuts in, unless another's turn has long since come.
  const auto is_superseded = [&](const Turn& turn, UtcTime leaving) {
    const auto next = std::ranges::upper_bound(turns, turn.at, {}, &Turn::at);
    return next != turns.end() && next->at < leaving - kLongestWaitForKeyframe;
  };
  return std::ranges::any_of(turns, [&](const Turn& turn) {
    const std::optional<Duration> held = held_for(turn.feed);
    if (!held || turn.at < on.at) return false;
    const UtcTime leaving = date - *held;
    if (turn.until < leaving) return false;
    if (turn.is(on)) return turn.until < date + kRunUp;
    const Duration apart = std::chrono::abs(*held - held_for(on.feed).value_or(*held));
    return turn.at < date + apart + kRunUp && !is_superseded(turn, leaving);
  });
}

}  // namespace lockstep
