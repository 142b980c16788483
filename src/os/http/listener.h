#pragma once

#include <vector>

#include "core/base/address.h"
#include "os/net/file_descriptor.h"

namespace lockstep {

/// `count` sockets that listen on one address, among which the kernel spreads the clients.
/// Throws std::system_error if the address is taken.
std::vector<FileDescriptor> listen_tcp(const Address& address, size_t count);
/// Throws if that would.
void try_listen_tcp(const Address& address);

}  // namespace lockstep
