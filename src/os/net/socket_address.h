#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/address.h"

namespace lockstep {

/// An Address as the kernel takes and gives it.
class SocketAddress {
 public:
  /// Room for the kernel to fill.
  SocketAddress() = default;
  /// For a socket of the address's own family.
  explicit SocketAddress(const Address& address);
  /// For a socket of `family`: an AF_INET6 socket takes IPv4 addresses in their mapped form.
  SocketAddress(const Address& address, int family);

  [[nodiscard]] Address address() const;
  [[nodiscard]] int family() const { return storage_.sin6_family; }
  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage_); }
  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage_); }
  [[nodiscard]] socklen_t size() const;

 private:
  sockaddr_in6 storage_{};
};

/// The family of a socket that listens on `address`. [::] means every address of the machine, also
/// under a kernel without IPv6.
int listening_family(const Address& address);

/// `address` is AF_INET or AF_INET6.
Address address_of(const sockaddr& address);
/// Where a socket is bound.
Address local_address(int socket);

/// A host's name or number, and a port, as an operator writes them.
struct HostPort {
  /// Without brackets. Empty means every address of this machine.
  std::string host;
  std::uint16_t port = 0;

  /// Reads "relay.example.net:7000", "192.0.2.1:7000", "[2001:db8::1]:7000" or ":7000".
  static std::optional<HostPort> parse(std::string_view text);

  /// The address, if it takes no look-up. An empty host gives [::].
  [[nodiscard]] std::optional<Address> numeric() const;
  [[nodiscard]] std::string to_string() const;

  auto operator<=>(const HostPort&) const = default;
};

/// At least one address, the preferred first; throws std::runtime_error if there is none.
/// A name can take seconds, so never call this where a frame could be due.
std::vector<Address> resolve(const HostPort& place);

}  // namespace lockstep
