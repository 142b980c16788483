#pragma once

#include <optional>
#include <string_view>

#include "core/base/address.h"

namespace lockstep {

/// The addresses that begin with the same bits.
struct Subnet {
  Address first;
  /// Of 128, since IPv4 is held in its mapped form.
  int bits = 0;

  /// Reads "192.0.2.7", "192.0.2.0/24" or "2001:db8::/32". An address with bits set beyond the
  /// prefix is refused, since either may be the mistake.
  static std::optional<Subnet> parse(std::string_view text);
  /// No IPv6 subnet has an IPv4 address in it.
  [[nodiscard]] bool contains(const Address& address) const;
  [[nodiscard]] std::string to_string() const;

  bool operator==(const Subnet&) const = default;
};

inline constexpr std::string_view kSubnetRule =
    "addresses or networks in numbers, such as 192.0.2.7, 192.0.2.0/24 or 2001:db8::/32";

}  // namespace lockstep
