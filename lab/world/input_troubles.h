#pragma once

// Trouble between the encoder and the sources that may be added to any random world. Each draws
// from dice of its own, so a seed's world is otherwise the same.

#include "lab/world/scenario.h"

namespace lockstep::lab {

/// [[fault]] tables by which each source's input drops out for 5 to 400 ms, every few seconds.
std::string draw_input_dropouts(const Scenario& world);

/// Overrides that make two worlds in three take their input over RTP, which tells of its losses.
std::vector<std::string> draw_input_transport(const Scenario& world);

/// Overrides that put the standby's input up to 3 s behind the first source's, or ahead of it.
std::vector<std::string> draw_input_lag(const Scenario& world);

/// Overrides that give the feed a still picture, a steady tone, null packets, or several of them.
std::vector<std::string> draw_recurring_content(const Scenario& world);

}  // namespace lockstep::lab
