#include "core/crypto/credentials.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "core/base/codec.h"

namespace lockstep {
namespace {

constexpr std::string_view kPurpose = "lockstep certificate";

Bytes signed_part(Certificate certificate) {
  certificate.signature = {};
  return encode(certificate);
}

}  // namespace

bool is_valid_name(std::string_view name) {
  const auto is_plain = [](unsigned char letter) { return std::isalnum(letter) != 0; };
  return !name.empty() && name.size() <= kMaxNameBytes && is_plain(name.front()) &&
         std::ranges::all_of(name, [&](char letter) {
           return is_plain(letter) || letter == '.' || letter == '-' || letter == '_';
         });
}

std::string date_text(UtcTime date) {
  return fmt::format("{:%F %T} UTC", fmt::gmtime(date.time_since_epoch() / 1s));
}

bool Certificate::is_signed_by(const PublicKey& authority) const {
  return verify(authority, kPurpose, signed_part(*this), signature);
}

ExchangeKey Credentials::link_key() const {
  return ExchangeKey(keyed_digest(secret, bytes_of("lockstep link key")));
}

Credentials Authority::admit(std::string name, Role role, const SecretSeed& node_secret,
                             UtcTime issued, UtcTime expires) const {
  const SigningKey admitting_key(secret);
  Credentials credentials{.authority = admitting_key.public_key(), .secret = node_secret};
  credentials.certificate = {.feed = feed,
                             .name = std::move(name),
                             .role = role,
                             .key = credentials.signing_key().public_key(),
                             .link_key = credentials.link_key().public_key(),
                             .issued = issued,
                             .expires = expires};
  credentials.certificate.signature =
      admitting_key.sign(kPurpose, signed_part(credentials.certificate));
  return credentials;
}

}  // namespace lockstep
