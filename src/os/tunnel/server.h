#pragma once

// The end of tunnels at a source or relay. Each caller's datagrams come to the node's UDP port from
// a port of their own on this host, so the node treats the caller as any other peer, and trusts it
// no more.

#include <memory>

#include "core/base/address.h"

namespace lockstep {

/// It has one thread, and keeps up to 1,000 callers.
class TunnelServer {
 public:
  /// Throws std::system_error if it cannot listen.
  TunnelServer(const Address& listen, const Address& udp_port);
  ~TunnelServer();
  TunnelServer(const TunnelServer&) = delete;
  TunnelServer& operator=(const TunnelServer&) = delete;

  [[nodiscard]] Address address() const;
  /// Whether nodes have left a caller no place, since the last call.
  bool take_refusal();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep
