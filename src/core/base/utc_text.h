#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "core/base/time.h"

namespace lockstep {

/// "2027-06-14T19:00:00.000Z"
std::string utc_text(UtcTime time);

/// Reads "2027-06-14", "2027-06-14T19:00" and so on down to fractions of a second, with a space
/// for the T and a final Z if wanted.
std::optional<UtcTime> parse_utc(std::string_view text);

}  // namespace lockstep
