#pragma once

#include <deque>

#include "os/net/udp_socket.h"

namespace lockstep::lab {

/// Hands out loopback addresses that no other run on this machine will use.
///
/// A run holds a port on one agreed address, which also keeps the kernel from lending that port to
/// an unbound socket, and may then use it on every other address of 127.0.0.0/8.
class Loopback {
 public:
  Loopback();

  /// A host of its own.
  Address next_host();
  /// IPv6 has a single loopback host, so these differ by port.
  Address next_ipv6();
  Address with_new_port(Address address);
  /// For a program that may listen on every address, which a port with a claim on it would refuse.
  /// It is even, and the next comes with it, as RTP and RIST's simple profile need.
  std::uint16_t unclaimed_port();

 private:
  std::uint16_t claim_port();

  std::deque<UdpSocket> claims_;
  std::uint16_t port_;
  std::uint32_t hosts_ = 0;
};

}  // namespace lockstep::lab
