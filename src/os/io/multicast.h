#pragma once

#include <optional>
#include <string>

#include "os/net/udp_socket.h"

namespace lockstep::io {

bool is_multicast(const Address& address);

/// The first address of `host`, an IPv4 one if it has any: that is what encoders and decoders mean
/// by "localhost". May block; throws if there is none.
Address resolve_host(const std::string& host, std::uint16_t port);

// `interface` is a name or an address, or empty to leave it to the routing table. These throw.

void join_group(const UdpSocket& socket, const Address& group, const std::optional<Address>& sender,
                const std::string& interface);
/// Takes only what comes in by that interface.
void receive_through(const UdpSocket& socket, const std::string& interface);
/// What a socket that sends to `to` binds: `interface` if it is an address, or else any.
Address sending_address(const Address& to, const std::string& interface, std::uint16_t port);
void send_through(const UdpSocket& socket, const Address& to, const std::string& interface);

}  // namespace lockstep::io
