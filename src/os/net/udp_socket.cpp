#include "os/net/udp_socket.h"

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/sockios.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <filesystem>

#include "os/net/inheritance.h"
#include "os/net/socket_address.h"

namespace lockstep {

UdpSocket::UdpSocket(int family)
    : family_(family),
      descriptor_(checked(socket(family_, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                          "cannot open a UDP socket")) {
  if (family_ == AF_INET6) set_option(IPPROTO_IPV6, IPV6_V6ONLY, 0);
  // A narrow tunnel may then fragment a packet, where it would otherwise drop it.
  set_option(IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT);
}

UdpSocket::UdpSocket(const Address& listen, bool shared, unsigned interface,
                     const std::string& lasting_name)
    : UdpSocket(listening_family(listen)) {
  if (!lasting_name.empty()) {
    if (LastingSocket inherited = take_inherited(lasting_name); inherited.socket) {
      descriptor_ = std::move(inherited.socket);
      history_ = std::move(inherited.history);
    }
    make_lasting(lasting_name, descriptor(), history_);
    if (history_) return;
  }
  if (shared) set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  ask_for_buffers(kSocketBufferBytes);
  if (interface != 0 && !set_option(SOL_SOCKET, SO_BINDTOIFINDEX, static_cast<int>(interface))) {
    checked(-1, "cannot bind a UDP socket to its interface");
  }
  bind_to(listen);
}

std::optional<UdpSocket> UdpSocket::bound_to(const Address& address) {
  SocketAddress name;
  const auto is_it = [&](int descriptor) {
    int protocol = 0;
    socklen_t size = sizeof protocol;
    socklen_t name_size = sizeof name;
    return getsockopt(descriptor, SOL_SOCKET, SO_PROTOCOL, &protocol, &size) == 0 &&
           protocol == IPPROTO_UDP && getsockname(descriptor, name.get(), &name_size) == 0 &&
           name.address() == address;
  };
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/fd", error), end;
       !error && entry != end; entry.increment(error)) {
    const int theirs = std::stoi(entry->path().filename());
    if (!is_it(theirs)) continue;
    FileDescriptor ours(fcntl(theirs, F_DUPFD_CLOEXEC, 0));
    // Another thread may have closed it meanwhile, and its number may be in use again.
    if (is_it(ours.get())) return UdpSocket(name.family(), std::move(ours));
  }
  return std::nullopt;
}

void UdpSocket::bind_to(const Address& address) const {
  const SocketAddress name(address, family_);
  const std::string failure = "cannot listen on UDP " + address.to_string();
  checked(bind(descriptor(), name.get(), name.size()), failure);
}

UdpSocket UdpSocket::sending_twin() const {
  UdpSocket twin(family_);
  // The first socket was bound without this, so a second node on the port is still refused.
  set_option(SOL_SOCKET, SO_REUSEPORT, 1);
  twin.set_option(SOL_SOCKET, SO_REUSEPORT, 1);
  twin.set_option(SOL_SOCKET, SO_REUSEADDR, option(SOL_SOCKET, SO_REUSEADDR));
  // To decide whether to join arrivals into runs, the kernel asks any one socket of the port.
  twin.set_option(SOL_UDP, UDP_GRO, option(SOL_UDP, UDP_GRO));
  twin.bind_to(address());
  // The program picks the socket for each arrival, and always picks the first.
  sock_filter first{.code = BPF_RET | BPF_K, .k = 0};
  const sock_fprog program{.len = 1, .filter = &first};
  checked(setsockopt(descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program),
          "cannot share a UDP port");
  return twin;
}

int UdpSocket::unsent_bytes() const {
  int bytes = 0;
  ioctl(descriptor(), SIOCOUTQ, &bytes);
  return bytes;
}

Address UdpSocket::address() const { return local_address(descriptor()); }

void UdpSocket::ask_for_buffers(int bytes) const {
  // Only a privileged process may pass net.core.rmem_max and wmem_max.
  if (!set_option(SOL_SOCKET, SO_RCVBUFFORCE, bytes)) {
    set_option(SOL_SOCKET, SO_RCVBUF, bytes);
  }
  if (!set_option(SOL_SOCKET, SO_SNDBUFFORCE, bytes)) {
    set_option(SOL_SOCKET, SO_SNDBUF, bytes);
  }
}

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
