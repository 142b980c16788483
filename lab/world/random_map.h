#pragma once

#include <cstdint>
#include <string>

namespace lockstep::lab {

/// The scenario of a sound network on a random map, in which each relay dies in turn.
std::string random_map(std::uint64_t seed);

}  // namespace lockstep::lab
