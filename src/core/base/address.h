#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>

namespace lockstep {

/// A numeric UDP address. IPv4 is held in its IPv6-mapped form.
struct Address {
  std::array<std::uint8_t, 16> ip{};
  std::uint16_t port = 0;

  /// `host` is in host byte order: 0x7f000001 is 127.0.0.1.
  static Address v4(std::uint32_t host, std::uint16_t port);
  /// Reads "192.0.2.1:7000" or "[2001:db8::1]:7000"; names are not resolved.
  static std::optional<Address> parse(std::string_view text);

  [[nodiscard]] bool is_v4() const;
  /// Whether it means another host, or none, on each network that uses it.
  [[nodiscard]] bool is_private() const;
  [[nodiscard]] std::string to_string() const;

  auto operator<=>(const Address&) const = default;
  static constexpr bool kIsFrozen = true;
  static auto fields(auto& self) { return std::tie(self.ip, self.port); }
};

}  // namespace lockstep

template <>
struct std::hash<lockstep::Address> {
  size_t operator()(const lockstep::Address& address) const noexcept;
};
