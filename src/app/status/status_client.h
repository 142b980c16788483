#pragma once

#include "app/record/json.h"
#include "core/base/address.h"
#include "core/base/time.h"

namespace lockstep {

/// A page of a node's status port. Throws std::runtime_error, within `patience`, if there is none.
Json fetch_status(const Address& address, const std::string& path = "/status.json",
                  Duration patience = 5s);

}  // namespace lockstep
