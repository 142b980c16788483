#include "core/crypto/credentials.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "core/base/codec.h"
#include "core/base/host_name.h"
#include "core/crypto/public_half.h"
#include "core/crypto/sources_secret.h"

namespace lockstep {
namespace {

constexpr std::string_view kPurpose = "lockstep certificate";

Bytes signed_part(Certificate certificate) {
  certificate.signature = {};
  return encode(certificate);
}

SecretSeed secret_for(const SecretSeed& node_secret, const std::string& feed) {
  return keyed_digest(node_secret, bytes_of("lockstep feed key " + feed));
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
  Certificate as_issued = *this;
  as_issued.name = key_name(name);
  return verify(authority, kPurpose, signed_part(std::move(as_issued)), signature);
}

std::vector<std::string> Credentials::published_feeds() const {
  std::vector<std::string> names;
  if (certificate.can_sign()) names.push_back(certificate.feed);
  for (const Certificate& further : feeds) names.push_back(further.feed);
  return names;
}

std::optional<Credentials> Credentials::for_feed(const std::string& feed) const {
  if (certificate.role != Role::kSource || (feed == certificate.feed && certificate.can_sign())) {
    return Credentials{authority, certificate, secret};
  }
  const auto found = std::ranges::find(feeds, feed, &Certificate::feed);
  if (found == feeds.end()) return std::nullopt;
  return Credentials{authority, *found, secret_for(secret, feed)};
}

ExchangeKey Credentials::link_key() const {
  return ExchangeKey(keyed_digest(secret, bytes_of("lockstep link key")));
}

Credentials admit_public_half(const Authority& authority, std::string name, Role role,
                              const PublicHalf& half, UtcTime issued, UtcTime expires) {
  const SigningKey admitting_key(authority.secret);
  Credentials credentials{.authority = admitting_key.public_key()};
  credentials.certificate = {.feed = authority.feed,
                             .name = std::move(name),
                             .role = role,
                             .key = half.key,
                             .link_key = half.link_key,
                             .issued = issued,
                             .expires = expires};
  credentials.certificate.signature =
      admitting_key.sign(kPurpose, signed_part(credentials.certificate));
  return credentials;
}

Credentials Authority::admit(std::string name, Role role, const SecretSeed& node_secret,
                             UtcTime issued, UtcTime expires) const {
  Credentials credentials =
      admit_public_half(*this, std::move(name), role, PublicHalf::of(node_secret), issued, expires);
  credentials.secret = node_secret;
  if (role == Role::kSource) credentials.sources_secret = sources_secret_of(*this);
  return credentials;
}

Credentials Authority::admit_source(const std::string& name, std::span<const std::string> feeds,
                                    const SecretSeed& node_secret, UtcTime issued,
                                    UtcTime expires) const {
  Credentials credentials = admit(name, Role::kSource, node_secret, issued, expires);
  if (Certificate& own = credentials.certificate; std::ranges::count(feeds, feed) == 0) {
    own.key = {};
    own.signature = SigningKey(secret).sign(kPurpose, signed_part(own));
  }
  for (const std::string& further : feeds) {
    if (further == feed) continue;
    credentials.feeds.push_back(
        Authority{further, secret}
            .admit(name, Role::kSource, secret_for(node_secret, further), issued, expires)
            .certificate);
  }
  return credentials;
}

}  // namespace lockstep
