#pragma once

// An edge's way to its servers when UDP does not pass. The port swaps a server's address for that
// of its tunnel's door, and back, so the rest of the node sees only that its address has changed.

#include <unordered_map>

#include "core/base/event.h"
#include "os/net/helper_threads.h"
#include "os/net/udp_socket.h"
#include "os/tunnel/client.h"
#include "os/tunnel/fallback.h"

namespace lockstep {

class Tunnels {
 public:
  Tunnels(const TunnelSettings& settings, const Address& udp_port, HelperThreads& helpers,
          EventSink& events);
  ~Tunnels();
  Tunnels(const Tunnels&) = delete;
  Tunnels& operator=(const Tunnels&) = delete;

  /// Where to send what is for `to`, if not there.
  std::optional<Address> door_for(LocalTime now, const Address& to);
  /// The server whose tunnel a datagram has come by, if it has.
  std::optional<Address> note_arrival(LocalTime now, const Address& from);
  /// Call it a few times a second.
  void review(LocalTime now);

  [[nodiscard]] const TunnelSettings& settings() const { return settings_; }
  [[nodiscard]] bool is_in_use() const { return marker_.has_value(); }

 private:
  void take_up(const std::vector<TunnelClient::Door>& doors);

  TunnelSettings settings_;
  HelperThreads& helpers_;
  EventSink& events_;
  std::shared_ptr<TunnelClient> client_;
  TcpFallback fallback_;
  std::unordered_map<Address, Address> doors_;
  /// By door, the address under which the node last called its server.
  std::unordered_map<Address, Address> servers_;
  std::vector<std::string> failures_;
  /// Open while the tunnels carry the links. An upgrade's new program inherits it, and so does not
  /// wait for UDP.
  std::optional<UdpSocket> marker_;
};

}  // namespace lockstep
