#include "core/base/address.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <charconv>

#include "core/base/random.h"

namespace lockstep {
namespace {

constexpr std::array<std::uint8_t, 12> kMappedPrefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

}  // namespace

Address Address::v4(std::uint32_t host, std::uint16_t port) {
  Address address{.port = port};
  const auto octets = std::bit_cast<std::array<std::uint8_t, 4>>(htonl(host));
  std::ranges::copy(octets, std::ranges::copy(kMappedPrefix, address.ip.begin()).out);
  return address;
}

std::optional<Address> Address::parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  const std::string_view digits = text.substr(colon + 1);
  Address address;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), address.port);
  if (error != std::errc{} || end != digits.end()) return std::nullopt;

  const std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  const std::string as_v6 =
      bracketed ? std::string(host.substr(1, host.size() - 2)) : fmt::format("::ffff:{}", host);
  if (inet_pton(AF_INET6, as_v6.c_str(), address.ip.data()) != 1) return std::nullopt;
  if (!bracketed && !address.is_v4()) return std::nullopt;
  return address;
}

bool Address::is_v4() const {
  return std::equal(kMappedPrefix.begin(), kMappedPrefix.end(), ip.begin());
}

bool Address::is_private() const {
  if (!is_v4()) return (ip[0] & 0xfeU) == 0xfc || (ip[0] == 0xfe && (ip[1] & 0xc0U) == 0x80);
  const unsigned first = ip[12];
  const unsigned second = ip[13];
  return first == 10 || first == 127 || (first == 100 && second / 64 == 1) ||
         (first == 169 && second == 254) || (first == 172 && second / 16 == 1) ||
         (first == 192 && second == 168);
}

std::string Address::to_string() const {
  if (is_v4()) return fmt::format("{}.{}.{}.{}:{}", ip[12], ip[13], ip[14], ip[15], port);
  std::array<char, INET6_ADDRSTRLEN> host{};
  inet_ntop(AF_INET6, ip.data(), host.data(), host.size());
  return fmt::format("[{}]:{}", host.data(), port);
}

}  // namespace lockstep

size_t std::hash<lockstep::Address>::operator()(const lockstep::Address& address) const noexcept {
  const auto halves = std::bit_cast<std::array<std::uint64_t, 2>>(address.ip);
  return lockstep::mix(lockstep::mix(halves[0] + address.port) + halves[1]);
}
