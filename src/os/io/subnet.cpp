#include "os/io/subnet.h"

#include <algorithm>
#include <charconv>
#include <string>

namespace lockstep {
namespace {

constexpr int kAllBits = 128;

Address masked(Address address, int bits) {
  for (std::uint8_t& byte : address.ip) {
    byte &= static_cast<std::uint8_t>(0xff00U >> static_cast<unsigned>(std::clamp(bits, 0, 8)));
    bits -= 8;
  }
  return {address.ip};
}

}  // namespace

std::optional<Subnet> Subnet::parse(std::string_view text) {
  const std::string host(text.substr(0, text.find('/')));
  const bool is_v6 = host.find(':') != std::string::npos;
  const std::optional<Address> address = Address::parse(is_v6 ? "[" + host + "]:1" : host + ":1");
  const int most = is_v6 ? kAllBits : 32;
  int bits = most;
  if (host.size() < text.size()) {
    const auto [end, error] = std::from_chars(text.begin() + host.size() + 1, text.end(), bits);
    if (error != std::errc{} || end != text.end()) return std::nullopt;
  }
  if (!address || bits < 0 || bits > most) return std::nullopt;
  const Subnet subnet{{address->ip}, bits + kAllBits - most};
  return subnet.contains(subnet.first) ? std::optional(subnet) : std::nullopt;
}

std::string Subnet::to_string() const {
  std::string text = first.to_string();
  text.resize(text.rfind(':'));
  std::erase_if(text, [](char letter) { return letter == '[' || letter == ']'; });
  if (bits == kAllBits) return text;
  return text + "/" + std::to_string(first.is_v4() ? bits - (kAllBits - 32) : bits);
}

bool Subnet::contains(const Address& address) const {
  return address.is_v4() == first.is_v4() && masked(address, bits) == first;
}

}  // namespace lockstep
