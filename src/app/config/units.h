#pragma once

// Times and rates carry their units, since a bare 1200 could mean three things.

#include <optional>
#include <string_view>

#include "core/base/time.h"

namespace lockstep {

/// Reads "1200 ms", "1.2s", "5 min", "3 h" or "90 d". A number without a unit is refused.
std::optional<Duration> parse_duration(std::string_view text);

/// Reads "100 Mbps", "1.5 Gbit/s" or "800 kb/s" as bits a second. "MB/s" is refused, not guessed
/// at.
std::optional<double> parse_bit_rate(std::string_view text);

}  // namespace lockstep
