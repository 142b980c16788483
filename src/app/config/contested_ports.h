#pragma once

// Two inputs or outputs that need one port take it from each other at every reload and restart,
// and a match then airs as the other feed. So new settings that have such a pair are refused.

#include "app/config/config.h"

namespace lockstep {

/// In every objection.
inline constexpr std::string_view kCannotShare = "cannot both have port";
/// In a host's failure while it runs by a stored plan, but without such a pair.
inline constexpr std::string_view kLeavesPairOut = "it leaves out both users of a port";
/// Follows that in a receipt, since `apply` of 0.4.0 knows only the words of HostPart::kLeavesOut.
inline constexpr std::string_view kLikeAFile = " (as it leaves a file out that it may not use)";

/// Why `url` cannot be open beside one of `others`, and the cure. It is empty if it can.
std::string port_objection(const StreamUrl& url, std::span<const StreamUrl> others);

/// For settings that an earlier release accepted and stored. Both of each pair are left out, since
/// nothing says whose peer will call. Returns the first objection.
std::string leave_out_contested(Config& config);

}  // namespace lockstep
