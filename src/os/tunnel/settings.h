#pragma once

#include "os/net/socket_address.h"

namespace lockstep {

/// A server that an edge may call over TCP.
struct TunnelTarget {
  /// Its UDP port, as in `join`.
  HostPort server;
  std::uint16_t tcp_port = 0;

  /// Reads "HOST:UDP_PORT/TCP_PORT".
  static std::optional<TunnelTarget> parse(std::string_view text);
  [[nodiscard]] HostPort by_tcp() const { return {server.host, tcp_port}; }
  bool operator==(const TunnelTarget&) const = default;
};

struct HttpProxy {
  HostPort place;
  /// "USER:PASSWORD", or empty.
  std::string login;

  /// Reads "http://HOST:PORT" or "http://USER:PASSWORD@HOST:PORT".
  static std::optional<HttpProxy> parse(std::string_view text);
  bool operator==(const HttpProxy&) const = default;
};

struct TunnelSettings {
  std::vector<TunnelTarget> targets;
  std::optional<HttpProxy> proxy;

  bool operator==(const TunnelSettings&) const = default;
};

}  // namespace lockstep
