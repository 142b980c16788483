#pragma once

#include <cstdint>
#include <string>

namespace lockstep::lab {

/// The text of a scenario in which many uneven feeds share scarce lines, and failures pile up.
std::string random_feeds(std::uint64_t seed);

}  // namespace lockstep::lab
