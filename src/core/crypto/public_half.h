#pragma once

// A site may make its own secret. The admitting key then signs only what follows from it, and never
// sees it.

#include "core/crypto/credentials.h"

namespace lockstep {

/// The two keys in a certificate.
struct PublicHalf {
  PublicKey key{};
  PublicKey link_key{};

  static PublicHalf of(const SecretSeed& secret) {
    const Credentials holder{.secret = secret};
    return {holder.signing_key().public_key(), holder.link_key().public_key()};
  }
  static PublicHalf of(const Certificate& certificate) {
    return {certificate.key, certificate.link_key};
  }

  auto operator<=>(const PublicHalf&) const = default;
  static constexpr bool kIsFrozen = true;
  static auto fields(auto& self) { return std::tie(self.key, self.link_key); }
};

/// As Authority::admit(), but the result lacks its secret.
Credentials admit_public_half(const Authority& authority, std::string name, Role role,
                              const PublicHalf& half, UtcTime issued, UtcTime expires);

inline bool lacks_secret(const Credentials& key) {
  const SecretSeed none{};
  return key.secret == none && key.certificate.link_key != key.link_key().public_key();
}

}  // namespace lockstep
