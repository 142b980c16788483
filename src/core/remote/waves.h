#pragma once

// The order in which a set is upgraded, so that a bad program is found while it has done least
// harm.

#include "core/control/rights.h"

namespace lockstep {

using Wave = std::vector<Rights::Host>;

/// Each relay and then each source is a wave by itself. Edges follow region by region, in waves
/// that begin with one host and double up to `largest`. No wave has two hosts of one site.
std::vector<Wave> waves_of(std::vector<Rights::Host> hosts, size_t largest);

}  // namespace lockstep
