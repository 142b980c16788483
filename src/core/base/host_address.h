#pragma once

#include <algorithm>

#include "core/base/address.h"

namespace lockstep {

/// What all of one host's addresses share, for limits on strangers. An IPv6 host owns a whole /64.
inline Address host_address(Address address) {
  address.port = 0;
  if (!address.is_v4()) std::fill(address.ip.begin() + 8, address.ip.end(), 0);
  return address;
}

}  // namespace lockstep
