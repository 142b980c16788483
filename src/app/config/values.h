#pragma once

#include "app/config/document.h"
#include "core/base/time.h"
#include "os/net/socket_address.h"

namespace lockstep {

// Readers of the kinds of value that a node's file holds. Each complains and returns nothing if the
// value is wrong.

std::optional<Duration> read_duration(const Setting& setting, Duration least, Duration most);
std::optional<double> read_bit_rate(const Setting& setting);
/// Another node's host and port, not looked up.
std::optional<HostPort> read_peer(const Setting& setting);
/// "HOST:PORT", or a port alone, which means `default_host`.
std::optional<HostPort> read_listen(const Setting& setting, std::string_view default_host = "");

/// Prefers IPv4. May block, and throws std::runtime_error with the `key` that has the name.
Address look_up(std::string_view key, const HostPort& place);

}  // namespace lockstep
