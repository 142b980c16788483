#pragma once

// The ports from which the program calls. libsrt has two threads for each, and holds the lock that
// every send needs while it ends them. With a new port for each try, a few dozen peers that are
// switched off cost a working one its frames (journal/one-srt-port.md). So ports are kept between
// tries, and shared.

#include "os/io/srt_socket.h"

namespace lockstep::io {

struct SrtCallPort {
  Address own;
  std::shared_ptr<SrtPeers> record;
  /// The port counts as the call's for as long as this is kept.
  std::shared_ptr<const void> lease;
};

/// For a call that names no port of its own. Throws `failure` if none can be opened.
SrtCallPort lease_srt_call_port(const StreamUrl& url, const Place& place, std::string_view failure);
void close_srt_call_ports();

}  // namespace lockstep::io
