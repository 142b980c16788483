#pragma once

// libsrt sizes a connection's memory by two things in the peer's handshake: its window, and the
// matrix of its FEC. It bounds neither, and shows us neither until it has allocated. So the kernel
// drops the handshakes that ask for too much, before libsrt reads them.

#include "os/net/udp_socket.h"

namespace lockstep::io {

/// A caller that is refused calls again at once, but one that is not answered only after 250 ms. So
/// to drop half of all calls slows the wrong ones twentyfold, and shuts no rightful one out.
enum class SrtCalls : std::uint8_t { kAll, kHalf };

/// A matrix has at most 999 columns and 999 rows. Throws std::system_error.
void filter_handshakes(const UdpSocket& port, SrtCalls passed = SrtCalls::kAll);

}  // namespace lockstep::io
