#pragma once

#include "app/ops/json.h"
#include "core/base/address.h"

namespace lockstep {

/// A node's /status.json. Throws std::runtime_error, within a few seconds, if there is none.
Json fetch_status(const Address& address);

}  // namespace lockstep
