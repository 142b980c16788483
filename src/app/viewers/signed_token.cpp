#include "app/viewers/signed_token.h"

#include <fmt/format.h>
#include <sodium/crypto_auth_hmacsha256.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <ranges>

#include "core/base/bytes.h"
#include "os/http/message.h"

namespace lockstep {
namespace {

std::string signature_of(std::string_view text, std::string_view key) {
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, bytes_of(key).data(), key.size());
  crypto_auth_hmacsha256_update(&state, bytes_of(text).data(), text.size());
  std::array<std::uint8_t, crypto_auth_hmacsha256_BYTES> mac{};
  crypto_auth_hmacsha256_final(&state, mac.data());
  return fmt::format("{:02x}", fmt::join(mac, ""));
}

}  // namespace

std::optional<SignedToken> SignedToken::read(std::string_view token,
                                             std::span<const std::string> keys) {
  if (std::ranges::count(token, '~') != 2) return std::nullopt;
  const std::string_view claim = token.substr(0, token.rfind('~'));
  const auto has_signed = [&](const std::string& key) {
    return same_secret(token.substr(claim.size() + 1), signature_of(claim, key));
  };
  if (std::ranges::none_of(keys, has_signed)) return std::nullopt;

  const std::string_view names = claim.substr(0, claim.find('~'));
  const std::string_view until = claim.substr(names.size() + 1);
  // A date in milliseconds does not fit, and so cannot open a feed for ever by mistake.
  std::uint32_t seconds = 0;
  const auto [end, error] = std::from_chars(until.begin(), until.end(), seconds);
  if (error != std::errc{} || end != until.end()) return std::nullopt;
  SignedToken read{.until = UtcTime{std::chrono::seconds{seconds}}};
  for (const auto name : std::views::split(names, ',')) {
    read.names.emplace_back(name.begin(), name.end());
  }
  return read;
}

}  // namespace lockstep
