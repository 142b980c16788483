#include "os/io/place.h"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "os/io/route.h"
#include "os/net/socket_address.h"

namespace lockstep::io {
namespace {

/// ffmpeg's default. The kernel's is 1, which stops a group at the first router.
constexpr int kMulticastTtl = 16;

Address every_address(const Address& family, std::uint16_t port) {
  return family.is_v4() ? Address::v4(INADDR_ANY, port) : Address{.port = port};
}

int index_of(const char* interface) { return static_cast<int>(if_nametoindex(interface)); }

/// 0 if none has it.
int interface_with(const Address& wanted) {
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "cannot list the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const sockaddr* address = entry->ifa_addr;
    if (address != nullptr && (address->sa_family == AF_INET || address->sa_family == AF_INET6) &&
        address_of(*address).ip == wanted.ip) {
      return index_of(entry->ifa_name);
    }
  }
  // Loopback has all of 127.0.0.0/8, and lists only the first.
  return wanted.is_v4() && wanted.ip[12] == IN_LOOPBACKNET ? index_of("lo") : 0;
}

/// The URL's `interface`.
struct Interface {
  explicit Interface(const StreamUrl& url) {
    const std::optional<Address> named = HostPort{url.interface, url.local_port}.numeric();
    if (named && is_every_address(*named)) return;
    address = named;
    index = named ? interface_with(*named) : index_of(url.interface.c_str());
    if (index != 0) return;
    throw std::runtime_error(fmt::format("this machine has no interface \"{}\"", url.interface));
  }

  int index = 0;
  std::optional<Address> address;
};

Place place_at(const StreamUrl& url, const Interface& interface, const Address& address) {
  Place place{.address = address, .own = address, .interface = interface.index};
  if (!url.listener) {
    const bool binds = interface.address && interface.address->is_v4() == address.is_v4();
    place.own = binds ? *interface.address : every_address(address, url.local_port);
  }
  if (is_multicast(address)) {
    if (place.interface == 0) place.interface = interface_towards(address).value_or(0);
    place.has_route = place.interface != 0;
  } else if (url.listener) {
    place.has_route = is_every_address(address) || interface_with(address) != 0;
  } else {
    place.has_route = has_route(address, place.interface);
    if (!place.has_route && !is_every_address(place.own)) {
      place.interface = 0;
      place.has_route = has_route(address, 0);
    }
  }
  return place;
}

/// The place, if it can hear that sender.
Place hearing(Place place, const Address& sender) {
  place.sender = sender;
  if (sender.is_v4() == place.address.is_v4()) return place;
  if (is_every_address(place.address)) {
    place.address = place.own = every_address(sender, place.address.port);
  } else {
    place.has_route = false;
  }
  return place;
}

sockaddr_storage storage_of(const Address& address) {
  const SocketAddress name(address);
  sockaddr_storage storage{};
  std::memcpy(&storage, name.get(), name.size());
  return storage;
}

void join_group(const UdpSocket& socket, const Place& place) {
  const bool v4 = place.address.is_v4();
  const int level = v4 ? IPPROTO_IP : IPPROTO_IPV6;
  // Or Linux hands this socket whatever any other on the machine has joined.
  socket.set_option(level, v4 ? IP_MULTICAST_ALL : IPV6_MULTICAST_ALL, 0);
  const auto join = [&](int how, const auto& request) {
    checked(setsockopt(socket.descriptor(), level, how, &request, sizeof request),
            place.interface == 0 ? "cannot join the group (try ?interface=NAME)"
                                 : "cannot join the group");
  };
  const auto index = static_cast<std::uint32_t>(place.interface);
  if (place.sender) {
    join(MCAST_JOIN_SOURCE_GROUP,
         group_source_req{index, storage_of(place.address), storage_of(*place.sender)});
  } else {
    join(MCAST_JOIN_GROUP, group_req{index, storage_of(place.address)});
  }
}

}  // namespace

bool is_multicast(const Address& address) {
  return address.is_v4() ? address.ip[12] >> 4U == 0xe : address.ip[0] == 0xff;
}

bool is_every_address(const Address& address) {
  return address == every_address(address, address.port);
}

Names look_up(const StreamUrl& url) {
  Names names{.hosts = resolve({url.host, url.port})};
  if (!url.sender.empty()) names.senders = resolve({url.sender, 0});
  return names;
}

std::vector<Place> places_of(const StreamUrl& url, const Names& names) {
  const Interface interface(url);
  std::vector<Place> places;
  for (const Address& address : names.hosts) {
    const Place place = place_at(url, interface, address);
    if (names.senders.empty()) places.push_back(place);
    for (const Address& sender : names.senders) places.push_back(hearing(place, sender));
  }
  if (std::ranges::any_of(places, &Place::has_route)) {
    std::erase_if(places, [](const Place& place) { return !place.has_route; });
  }
  const bool wants_v4 = !interface.address || interface.address->is_v4();
  std::ranges::stable_partition(
      places, [wants_v4](const Place& place) { return place.address.is_v4() == wants_v4; });
  return places;
}

UdpSocket open_socket(const StreamUrl& url, const Place& place, bool shared) {
  const bool joins = is_multicast(place.own);
  const std::string lasting_name =
      url.is_udp() && !shared ? url.name + " at " + place.own.to_string() : "";
  UdpSocket socket(place.own, url.shares_port.value_or(joins) || shared, place.interface,
                   lasting_name);
  if (joins && !socket.is_inherited()) join_group(socket, place);
  const bool v4 = place.address.is_v4();
  const int level = v4 ? IPPROTO_IP : IPPROTO_IPV6;
  socket.set_option(level, v4 ? IP_MULTICAST_TTL : IPV6_MULTICAST_HOPS,
                    url.ttl.value_or(kMulticastTtl));
  socket.set_option(level, v4 ? IP_MULTICAST_LOOP : IPV6_MULTICAST_LOOP, url.loops_back ? 1 : 0);
  socket.set_option(SOL_SOCKET, SO_BROADCAST, url.is_udp() && url.may_broadcast ? 1 : 0);
  if (url.least_socket_bytes > kSocketBufferBytes) socket.ask_for_buffers(url.least_socket_bytes);
  if (url.ttl) socket.set_option(level, v4 ? IP_TTL : IPV6_UNICAST_HOPS, *url.ttl);
  if (url.tos) socket.set_option(level, v4 ? IP_TOS : IPV6_TCLASS, *url.tos);
  return socket;
}

}  // namespace lockstep::io
