#pragma once

#include <string>
#include <tuple>

#include "core/base/identity.h"
#include "core/base/time.h"
#include "core/crypto/primitives.h"

namespace lockstep {

/// Names of feeds, nodes and regions are at most this long, so that records fit in a packet.
inline constexpr size_t kMaxNameBytes = 48;

inline constexpr std::string_view kNameRule =
    "1 to 48 letters, digits, dots, dashes and underscores, the first a letter or digit";
/// Such a name is safe in a file name, a log and a metric.
[[nodiscard]] bool is_valid_name(std::string_view name);

/// As "2027-06-11 18:30:00 UTC".
std::string date_text(UtcTime date);

/// The feed's admitting key vouches for one node's name, role and key.
struct Certificate {
  std::string feed;
  std::string name;
  Role role = Role::kEdge;
  /// Ed25519, for what the node signs.
  PublicKey key{};
  /// X25519, for its handshakes.
  PublicKey link_key{};
  UtcTime issued{};
  UtcTime expires{};
  Signature signature{};

  [[nodiscard]] NodeId id() const { return node_id(name); }
  [[nodiscard]] bool is_signed_by(const PublicKey& authority) const;

  bool operator==(const Certificate&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.feed, self.name, self.role, self.key, self.link_key, self.issued,
                    self.expires, self.signature);
  }
};

/// Everything in a node's key file.
struct Credentials {
  /// The public half of the feed's admitting key.
  PublicKey authority{};
  Certificate certificate;
  SecretSeed secret{};

  [[nodiscard]] SigningKey signing_key() const { return SigningKey(secret); }
  [[nodiscard]] ExchangeKey link_key() const;

  static auto fields(auto& self) { return std::tie(self.authority, self.certificate, self.secret); }
};

/// The feed's admitting key, which can stay offline.
struct Authority {
  std::string feed;
  SecretSeed secret{};

  [[nodiscard]] Credentials admit(std::string name, Role role, const SecretSeed& node_secret,
                                  UtcTime issued, UtcTime expires) const;

  static auto fields(auto& self) { return std::tie(self.feed, self.secret); }
};

}  // namespace lockstep
