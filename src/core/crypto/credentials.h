#pragma once

// One admitting key signs every node's name, role and keys. So any two nodes can judge each other
// with nobody to ask, and the admitting key can stay offline.

#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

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

/// The admitting key vouches for one node's name, role and key.
struct Certificate {
  /// In a node's own certificate, the name of the set of nodes. In a source's further ones, a
  /// feed's.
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
  /// False for a source that publishes other feeds, but not the one that bears the set's name.
  [[nodiscard]] bool can_sign() const { return key != PublicKey{}; }
  [[nodiscard]] bool is_signed_by(const PublicKey& authority) const;

  bool operator==(const Certificate&) const = default;
  static constexpr bool kIsFrozen = true;
  static auto fields(auto& self) {
    return std::tie(self.feed, self.name, self.role, self.key, self.link_key, self.issued,
                    self.expires, self.signature);
  }
};

/// Everything in a node's key file.
struct Credentials {
  /// The public half of the set's admitting key.
  PublicKey authority{};
  Certificate certificate;
  SecretSeed secret{};
  /// A source's certificate for each further feed that it may publish. A key file has them last.
  std::vector<Certificate> feeds;
  /// What all sources of the set share, so that one can open the log that another left with edges.
  std::optional<SecretSeed> sources_secret;

  /// A source's.
  [[nodiscard]] std::vector<std::string> published_feeds() const;
  /// What to sign with in `feed`, or nothing for a source that may not publish it.
  [[nodiscard]] std::optional<Credentials> for_feed(const std::string& feed) const;
  [[nodiscard]] SigningKey signing_key() const { return SigningKey(secret); }
  [[nodiscard]] ExchangeKey link_key() const;

  static auto fields(auto& self) { return std::tie(self.authority, self.certificate, self.secret); }
};

/// The set's admitting key.
struct Authority {
  std::string feed;
  SecretSeed secret{};

  [[nodiscard]] Credentials admit(std::string name, Role role, const SecretSeed& node_secret,
                                  UtcTime issued, UtcTime expires) const;
  /// A source that may publish exactly `feeds`, each with a key of its own.
  [[nodiscard]] Credentials admit_source(const std::string& name,
                                         std::span<const std::string> feeds,
                                         const SecretSeed& node_secret, UtcTime issued,
                                         UtcTime expires) const;

  static auto fields(auto& self) { return std::tie(self.feed, self.secret); }
};

}  // namespace lockstep
