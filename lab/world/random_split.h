#pragma once

#include <cstdint>
#include <string>

namespace lockstep::lab {

/// The scenario of two sources that the network parts, each with sites of its own, while they lose
/// input or restart. Frames must be lost there; the numbers that receivers see must stay right.
std::string random_split(std::uint64_t seed);

/// The same hosts, with an encoder that falters, stutters and pauses while the sources fail in
/// turn.
std::string random_hiccups(std::uint64_t seed);

}  // namespace lockstep::lab
