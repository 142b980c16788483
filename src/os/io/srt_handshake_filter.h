#pragma once

// libsrt sizes a connection's memory by two things in the peer's handshake: its window, and the
// matrix of its FEC. It bounds neither, and shows us neither until it has allocated. So the kernel
// drops the handshakes that ask for too much, before libsrt reads them.

#include "os/net/udp_socket.h"

namespace lockstep::io {

/// A matrix has at most 999 columns and 999 rows. Throws std::system_error.
void drop_oversized_handshakes(const UdpSocket& port);

}  // namespace lockstep::io
