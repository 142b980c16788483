#pragma once

// Questions to the kernel's routing table and its interfaces, as `ip` asks them.

#include <optional>
#include <string>
#include <vector>

#include "core/base/address.h"

namespace lockstep::io {

/// The index of the interface by which a packet would leave, if there is a route.
std::optional<int> interface_towards(const Address& address);
/// Through the interface with that index, or any if it is 0.
bool has_route(const Address& address, int interface);
/// Every queueing discipline: its interface, and its kind, such as "fq_codel".
std::vector<std::pair<int, std::string>> all_queues();

}  // namespace lockstep::io
