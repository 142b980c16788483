#pragma once

// Trouble that ends, after which every edge must soon play again. Each kind draws from dice of its
// own, so a seed's world is otherwise the same.

#include "lab/world/scenario.h"

namespace lockstep::lab {

/// [[fault]] tables by which up to three lines, one at a time, carry less than a feed for 1 to 12
/// s.
std::string draw_slow_spells(const Scenario& world);

/// [[fault]] tables by which one source at a time is deaf or mute for 0.3 to 10 s.
std::string draw_one_way_faults(const Scenario& world);

}  // namespace lockstep::lab
