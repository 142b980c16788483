#pragma once

// A customer's own site lets a viewer in without asking an edge. It signs "NAMES~UNTIL" with a key
// that the edges have too, and appends "~" and the HMAC-SHA-256 in hex. NAMES are feeds or
// programmes, between commas, and UNTIL is in seconds since 1970.

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/time.h"

namespace lockstep {

/// Views the token that it was read from.
struct SignedToken {
  std::vector<std::string_view> names;
  UtcTime until;

  /// Nothing unless one of `keys` signed it.
  static std::optional<SignedToken> read(std::string_view token, std::span<const std::string> keys);
};

}  // namespace lockstep
