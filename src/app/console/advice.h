#pragma once

// What only a running node can tell an operator about a control or a revocation.

#include "core/host/host.h"

namespace lockstep {

/// Before it is given: a remark, or nothing. Throws std::runtime_error if it cannot work.
std::string advice_on(Host& host, const DeskRequest& order);

/// After it is given: why a feed here does not obey it, or nothing.
std::string disobedience_to(const Host& host, LocalTime now, const DeskRequest& order);

}  // namespace lockstep
