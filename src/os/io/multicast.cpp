#include "os/io/multicast.h"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "os/net/socket_address.h"

namespace lockstep::io {
namespace {

unsigned interface_index(const std::string& interface) {
  if (interface.empty() || interface == "0.0.0.0") return 0;
  if (const unsigned index = if_nametoindex(interface.c_str()); index != 0) return index;

  const std::optional<Address> wanted = HostPort{.host = interface}.numeric();
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "cannot list the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const sockaddr* address = entry->ifa_addr;
    if (address != nullptr && (address->sa_family == AF_INET || address->sa_family == AF_INET6) &&
        address_of(*address) == wanted) {
      return if_nametoindex(entry->ifa_name);
    }
  }
  // Loopback has all of 127.0.0.0/8, and lists only the first.
  if (wanted && wanted->is_v4() && wanted->ip[12] == IN_LOOPBACKNET) return if_nametoindex("lo");
  throw std::runtime_error(fmt::format("this machine has no interface \"{}\"", interface));
}

sockaddr_storage storage_of(const Address& address) {
  const SocketAddress name(address);
  sockaddr_storage storage{};
  std::memcpy(&storage, name.get(), name.size());
  return storage;
}

template <class T>
void set_option(const UdpSocket& socket, int level, int name, const T& value,
                std::string_view failure) {
  checked(setsockopt(socket.descriptor(), level, name, &value, sizeof value), failure);
}

}  // namespace

bool is_multicast(const Address& address) {
  return address.is_v4() ? address.ip[12] >> 4U == 0xe : address.ip[0] == 0xff;
}

Address resolve_host(const std::string& host, std::uint16_t port) {
  const std::vector<Address> addresses = resolve({host, port});
  const auto v4 = std::ranges::find_if(addresses, &Address::is_v4);
  return v4 != addresses.end() ? *v4 : addresses.front();
}

void join_group(const UdpSocket& socket, const Address& group, const std::optional<Address>& sender,
                const std::string& interface) {
  const int level = group.is_v4() ? IPPROTO_IP : IPPROTO_IPV6;
  // Or Linux hands this socket whatever any other on the machine has joined.
  socket.set_option(level, group.is_v4() ? IP_MULTICAST_ALL : IPV6_MULTICAST_ALL, 0);
  const unsigned index = interface_index(interface);
  const std::string_view failure =
      index == 0 ? "cannot join the group (try ?interface=NAME)" : "cannot join the group";
  if (sender) {
    set_option(socket, level, MCAST_JOIN_SOURCE_GROUP,
               group_source_req{index, storage_of(group), storage_of(*sender)}, failure);
  } else {
    set_option(socket, level, MCAST_JOIN_GROUP, group_req{index, storage_of(group)}, failure);
  }
}

void receive_through(const UdpSocket& socket, const std::string& interface) {
  const auto index = static_cast<int>(interface_index(interface));
  if (index == 0) return;
  set_option(socket, SOL_SOCKET, SO_BINDTOIFINDEX, index, "cannot listen on that interface");
}

Address sending_address(const Address& to, const std::string& interface, std::uint16_t port) {
  const std::optional<Address> named = HostPort{interface, port}.numeric();
  // An address of the other family still names an interface.
  if (named && named->is_v4() == to.is_v4()) return *named;
  return to.is_v4() ? Address::v4(INADDR_ANY, port) : Address{.port = port};
}

void send_through(const UdpSocket& socket, const Address& to, const std::string& interface) {
  const auto index = static_cast<int>(interface_index(interface));
  if (index == 0) return;
  constexpr std::string_view kFailure = "cannot send through that interface";
  if (!is_multicast(to)) {
    set_option(socket, to.is_v4() ? IPPROTO_IP : IPPROTO_IPV6,
               to.is_v4() ? IP_UNICAST_IF : IPV6_UNICAST_IF, htonl(index), kFailure);
  } else if (to.is_v4()) {
    set_option(socket, IPPROTO_IP, IP_MULTICAST_IF, ip_mreqn{.imr_ifindex = index}, kFailure);
  } else {
    set_option(socket, IPPROTO_IPV6, IPV6_MULTICAST_IF, index, kFailure);
  }
}

}  // namespace lockstep::io
