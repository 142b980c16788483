#pragma once

// In an upgrade the old process plays the frames that it holds, and those end at another moment for
// each feed. A cut among them would need both processes at once, so the upgrade waits until it is
// past.

#include <functional>
#include <optional>
#include <span>

#include "core/base/turn.h"

namespace lockstep {

/// From the capture of a feed's frames until they leave. Nothing if the edge holds none of them.
using HeldFor = std::function<std::optional<Duration>(const std::string& feed)>;

/// Whether a turn begins or ends among the frames in hand, or just after them. The channel is `on`
/// one of the `turns`, unless it has given out nothing yet.
bool is_near_cut(std::span<const Turn> turns, const Turn& on, UtcTime date,
                 const HeldFor& held_for);

}  // namespace lockstep
