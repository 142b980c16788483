#pragma once

// The end of tunnels at an edge. Each server has a door: a UDP port on this host. What the node
// sends there goes to that server over TLS, and the answers come from there. A tunnel is open only
// while its door is used.

#include <memory>

#include "os/tunnel/settings.h"

namespace lockstep {

/// It has one thread.
class TunnelClient {
 public:
  struct Door {
    Address local;
    /// The server's UDP addresses. Empty until its name has been looked up.
    std::vector<Address> stands_for;
    /// Why the last call failed, until one succeeds.
    std::string failure;
  };

  /// `udp_port` is the node's own. Throws std::exception if it cannot start.
  TunnelClient(const TunnelSettings& settings, const Address& udp_port);
  /// It may wait for a name server.
  ~TunnelClient();
  TunnelClient(const TunnelClient&) = delete;
  TunnelClient& operator=(const TunnelClient&) = delete;

  /// One for each target. Nothing if they are being changed just now, since it never waits.
  [[nodiscard]] std::optional<std::vector<Door>> doors() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep
