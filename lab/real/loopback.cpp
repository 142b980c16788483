#include "lab/real/loopback.h"

#include <system_error>

namespace lockstep::lab {
namespace {

constexpr std::uint32_t kClaimHost = 0x7f4c0001;  // 127.76.0.1
/// Ports below those that the kernel lends. Each is reserved by a claim on the one a block above.
constexpr std::uint16_t kFirstUnclaimed = 22'000;
constexpr std::uint16_t kBlock = 5000;

}  // namespace

Loopback::Loopback() : port_(claim_port()) {}

Address Loopback::next_host() { return Address::v4(kClaimHost + ++hosts_, port_); }

Address Loopback::next_ipv6() { return with_new_port(*Address::parse("[::1]:1")); }

Address Loopback::with_new_port(Address address) {
  address.port = claim_port();
  return address;
}

std::uint16_t Loopback::unclaimed_port() {
  // Each run starts somewhere else, since a run that has just ended may have processes still dying.
  for (int step = 0; step < kBlock / 2; ++step) {
    const auto port = static_cast<std::uint16_t>(kFirstUnclaimed + (2 * (port_ + step) % kBlock));
    try {
      claims_.emplace_back(Address::v4(kClaimHost, port + kBlock));
      return port;
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::address_in_use) throw;
    }
  }
  throw std::runtime_error("other runs have claimed every port");
}

std::uint16_t Loopback::claim_port() {
  return claims_.emplace_back(Address::v4(kClaimHost, 0)).address().port;
}

}  // namespace lockstep::lab
