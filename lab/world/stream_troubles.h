#pragma once

// Kinds of stream, and of ways to the sources, that may be added to any random world. Each draws
// from dice of its own, and leaves a world alone if it cannot go with what that already has.

#include "lab/world/scenario.h"

namespace lockstep::lab {

// Each returns overrides.
std::vector<std::string> draw_sound_alone(const Scenario& world);
std::vector<std::string> draw_programs(const Scenario& world);
std::vector<std::string> draw_scrambling(const Scenario& world);
std::vector<std::string> draw_few_stamps(const Scenario& world);
std::vector<std::string> draw_first_stamp(const Scenario& world);
std::vector<std::string> draw_legs(const Scenario& world);
std::vector<std::string> draw_loop(const Scenario& world);
std::vector<std::string> draw_second_muxer(const Scenario& world);
std::vector<std::string> draw_slate_legs(const Scenario& world);
std::vector<std::string> draw_legs_to_hold(const Scenario& world);

// Each returns tables to append.
std::string draw_hold_ups(const Scenario& world);
std::string draw_rewinds(const Scenario& world);
std::string draw_encoder_restarts(const Scenario& world);
std::string draw_leg_faults(const Scenario& world);
std::string draw_reconnections(const Scenario& world);
std::string draw_input_outages(const Scenario& world);

}  // namespace lockstep::lab
