#include "os/net/socket_address.h"

#include <fmt/core.h>
#include <netdb.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <memory>
#include <stdexcept>

#include "os/net/file_descriptor.h"

namespace lockstep {

SocketAddress::SocketAddress(const Address& address)
    : SocketAddress(address, address.is_v4() ? AF_INET : AF_INET6) {}

SocketAddress::SocketAddress(const Address& address, int family) {
  if (family == AF_INET) {
    sockaddr_in v4{.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&v4.sin_addr, &address.ip[12], sizeof v4.sin_addr);
    std::memcpy(&storage_, &v4, sizeof v4);
    return;
  }
  storage_.sin6_family = AF_INET6;
  storage_.sin6_port = htons(address.port);
  std::memcpy(&storage_.sin6_addr, address.ip.data(), address.ip.size());
}

Address SocketAddress::address() const { return address_of(*get()); }

socklen_t SocketAddress::size() const {
  return family() == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
}

int listening_family(const Address& address) {
  if (address.ip != Address{}.ip) return SocketAddress(address).family();
  const FileDescriptor trial(socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return !trial && errno == EAFNOSUPPORT ? AF_INET : AF_INET6;
}

Address address_of(const sockaddr& address) {
  if (address.sa_family == AF_INET) {
    sockaddr_in v4{};
    std::memcpy(&v4, &address, sizeof v4);
    return Address::v4(ntohl(v4.sin_addr.s_addr), ntohs(v4.sin_port));
  }
  const auto& v6 = reinterpret_cast<const sockaddr_in6&>(address);
  Address result{.port = ntohs(v6.sin6_port)};
  std::memcpy(result.ip.data(), &v6.sin6_addr, result.ip.size());
  return result;
}

Address local_address(int socket) {
  SocketAddress bound;
  socklen_t size = bound.size();
  checked(getsockname(socket, bound.get(), &size), "cannot read a socket's address");
  return bound.address();
}

std::optional<HostPort> HostPort::parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  HostPort place;
  const std::string_view digits = text.substr(colon + 1);
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), place.port);
  if (error != std::errc{} || end != digits.end()) return std::nullopt;

  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[')) {
    if (!Address::parse(text)) return std::nullopt;
    host = host.substr(1, host.size() - 2);
  } else if (host.find_first_of(":/@[], \t") != std::string_view::npos) {
    return std::nullopt;
  }
  place.host = host;
  return place;
}

std::optional<Address> HostPort::numeric() const {
  return host.empty() ? Address{.port = port} : Address::parse(to_string());
}

std::string HostPort::to_string() const {
  if (host.find(':') != std::string::npos) return fmt::format("[{}]:{}", host, port);
  return fmt::format("{}:{}", host, port);
}

std::vector<Address> resolve(const HostPort& place) {
  if (const auto address = place.numeric()) return {*address};
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* first = nullptr;
  const int error =
      getaddrinfo(place.host.c_str(), std::to_string(place.port).c_str(), &hints, &first);
  if (error != 0) {
    throw std::runtime_error(
        fmt::format("cannot find the host \"{}\": {}", place.host, gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(first, freeaddrinfo);
  std::vector<Address> addresses;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    const Address address = address_of(*entry->ai_addr);
    if (std::ranges::find(addresses, address) == addresses.end()) addresses.push_back(address);
  }
  return addresses;
}

}  // namespace lockstep
