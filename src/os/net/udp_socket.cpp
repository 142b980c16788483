#include "os/net/udp_socket.h"

#include <algorithm>

#include "os/net/socket_address.h"

namespace lockstep {

UdpSocket::UdpSocket(const Address& listen, bool shared)
    : family_(listening_family(listen)),
      descriptor_(checked(socket(family_, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                          "cannot open a UDP socket")) {
  if (shared) set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  if (family_ == AF_INET6) set_option(IPPROTO_IPV6, IPV6_V6ONLY, 0);
  // A narrow tunnel may then fragment a packet, where it would otherwise drop it.
  set_option(IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT);

  // Only a privileged process may pass net.core.rmem_max and wmem_max.
  if (!set_option(SOL_SOCKET, SO_RCVBUFFORCE, kSocketBufferBytes)) {
    set_option(SOL_SOCKET, SO_RCVBUF, kSocketBufferBytes);
  }
  if (!set_option(SOL_SOCKET, SO_SNDBUFFORCE, kSocketBufferBytes)) {
    set_option(SOL_SOCKET, SO_SNDBUF, kSocketBufferBytes);
  }

  const SocketAddress name(listen, family_);
  const std::string failure = "cannot listen on UDP " + listen.to_string();
  checked(bind(descriptor(), name.get(), name.size()), failure);
}

Address UdpSocket::address() const { return local_address(descriptor()); }

int UdpSocket::buffer_bytes() const {
  // The kernel reports twice what it granted, to cover its bookkeeping.
  return std::min(option(SOL_SOCKET, SO_RCVBUF), option(SOL_SOCKET, SO_SNDBUF)) / 2;
}

bool UdpSocket::set_option(int level, int name, int value) const {
  return setsockopt(descriptor(), level, name, &value, sizeof value) == 0;
}

int UdpSocket::option(int level, int name) const {
  int value = 0;
  socklen_t size = sizeof value;
  return getsockopt(descriptor(), level, name, &value, &size) == 0 ? value : -1;
}

}  // namespace lockstep
