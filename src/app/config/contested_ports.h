#pragma once

// Two inputs or outputs that need one port take it from each other at every reload and restart,
// and a match then airs as the other feed. So new settings that have such a pair are refused.

#include "app/config/config.h"

namespace lockstep {

/// Why `url` cannot be open beside one of `others`, and the cure. It is empty if it can.
std::string port_objection(const StreamUrl& url, std::span<const StreamUrl> others);

/// For settings that an earlier release accepted and stored. Both of each pair are left out, since
/// nothing says whose peer will call. Returns the first objection.
std::string leave_out_contested(Config& config);

}  // namespace lockstep
