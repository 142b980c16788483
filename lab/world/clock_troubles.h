#pragma once

// Trouble for the clocks that may be added to any random world. Each draws from dice of its own, so
// a seed's world is otherwise the same.

#include "lab/world/scenario.h"

namespace lockstep::lab {

/// [[fault]] tables that put one or two edges behind a satellite line: every 15 s its delay takes a
/// new level up to 20 ms above the least. On half of the lines both directions take the same one.
std::string draw_stepping_delays(const Scenario& world);

/// [[fault]] tables that give up to four hosts of any role a new route, for a while or for good. It
/// is up to 60 ms longer each way, or up to 12 ms longer one way.
std::string draw_new_routes(const Scenario& world);

/// [[fault]] tables by which up to four edges wake up to 7.5 ms late, ten times a second.
std::string draw_late_wakings(const Scenario& world);

}  // namespace lockstep::lab
