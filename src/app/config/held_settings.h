#pragma once

// What a host runs with between a reload and the restart that the new settings ask for.

#include <string>
#include <string_view>

namespace lockstep {

/// The settings `fresh`, but with `join` and the host's keys that only a start takes up as they are
/// in `held`. Both are sound TOML.
std::string settings_until_restart(std::string_view held, std::string_view fresh);

/// The settings `fresh`, with nothing of `held` but the host's own addresses.
std::string settings_at_addresses(std::string_view held, std::string_view fresh);

}  // namespace lockstep
